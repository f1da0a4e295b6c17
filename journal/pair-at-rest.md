# What a pair at rest costs etcd

**Decision.** A primary with a standby writes its record only when the WAL's mark has moved. The trial that shows that the arbiter takes writes stands in for that second's read.
Each node still asks once a poll.

300 idle pairs cost etcd 2.2 cores and 300 writes a second. These figures are for each pair and second, from twenty pairs without associations on one member with authentication, no TLS and its data in memory. Each run took 15 s.

| | etcd's processor time, ms | requests | entries in its log | revisions |
| --- | --- | --- | --- | --- |
| before | 6.65, 5.90, 6.35 | 2.5 | 1.5 | 1 |
| no renewal without a new mark | 5.41, 6.20 | 3.0 | 1.0 | 0 |
| **and a trial in place of a read** | 4.36, 4.42 | 2.0 | 1.0 | 0 |
| and a standby that asks every second poll | 4.08 | 1.5 | 1.0 | 0 |

**Our wrong guess** was that the writes were the cost. Without them the primary made trials instead, and etcd saved nothing but its history. A request costs about the same whatever it asks.

The last row was given up. A standby that alone has lost the arbiter must know within one poll, or a switchover goes to a machine that cannot serve, and failsafe mode comes late. Two tests showed that.
Nor can the standby leave the trials to the primary, since etcd may take one machine's writes and not the other's.

A pair with any traffic still writes once a second, because the mark bounds what two forgetful disks can undo. After a rest, the first new mark is now written at once.
A watch could replace the reads, but would not show that a member still has a majority. For less load, raise `arbiter.poll_ms`.
