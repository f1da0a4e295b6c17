# Used streams, or a backlog that stands, kept a returning standby out

Found by the outside test of the limits (limits-4 and limits-5).

**Used streams.** 1,000 associations had each used thousands of their 65,535 streams. At 15,000 messages a second, a restarted standby was still out after 30 s and 53 catch-ups.
Each live fact has its association's image restated first, and those 230 MB counted as a backlog of the log, for which 64 MiB are allowed. The estimate of a snapshot counted 256 bytes for each.
A snapshot's own bytes no longer count in that backlog, and the store keeps the total of its streams' pages for the estimate and for the disk's budget. In the script the standby is back after 10 s, with no catch-up abandoned. The tests are `ManyStreams.*`.

**A backlog that stands.** 160 MiB waited for an application that was away, and the other traffic was half as much again as the link carried. A returning machine stayed out until the load ended.
New work did not yield to a catch-up above 128 MiB, so that the applications could read those at full speed. Now that holds only while the backlog shrinks by 16 MiB a second (`replication::BacklogWatch`). In the script the standby is back after 1.9 s. The test is `BacklogWatch.*`.

**Cost.** Beside a long backlog that stands, traffic on an overloaded link now yields a third of it until the standby is in.
