# A standby that joined a stalled primary let messages be confirmed while its disk was busy with the backlog

Review: new. Found by a tester. Status: mended.

**How it showed.** In the rig's `joins-a-backlog`, a lone primary with a backlog of 46 MB had a full disk. Its standby returned, and 0.12 s after the WAL was given up both lost power. 3,032 SACKed messages were lost, and the application was told.
The standby's disk was sound, and wrote 100 MB/s. With the cut after 0.25 s or 1 s, nothing was lost. The host was stopped at times during that run.

**Cause.** A [stand-in](bug-disk-given-up.md) first writes what the primary's WAL may lack, and for a standby that has just joined that is all it holds. It keeps back an acknowledgement for 90 ms at most, or it would be dropped. The primary took that acknowledgement to mean that the disk had everything.

**Fix.** If a WAL that has failed, or hung for a second, is given up while it lacks part of the standby's snapshot, output also waits until the standby says that its stand-in is whole, for 1.5 s at most. Acknowledgements go on meanwhile, so the standby keeps its place.
No message between the machines has changed. A mate of c223497 writes no stand-in and is not waited for, which was only read. With the fix that scenario lost nothing, in one run.

**What failed.** At first the wait followed any give-up. But a disk that is merely slow is given up at each admission. With syncs of 25 ms and a backlog of 150 MB, the restart of a standby then stalled traffic for 1.75 s, and peers aborted 295 associations.
Peers with carrier timers bear 1.3 s. As it is now, the same faults (`slow-disks-rejoin`) stalled for 0.56 s at most, and cost none; with no wait at all, 0.61 s and none.

**Tests.** `StandbyThatJoinsABacklog.*`, two mutants, and those two scenarios.

**Cost.** A stall for a bad disk, with no standby, goes on after the standby has joined: for as long as the stand-in takes, and for the whole 1.5 s if its disk is bad too. Peers with short timers may give up in that time.

**Still open.** A backlog that takes longer to write is not waited for: `*KnownBugThatTakesSecondsToWriteLosesNothing`. Nor is any if the primary's disk is only late: `*KnownBugBesideALateDiskLosesNothing`.
To write only what the WAL lacks, the standby would have to be told which messages those are. That was not tried.
By reading, a standby that has not just joined has a shorter gap of the same kind, if what the WAL lacks takes it over 37 ms to write.

Attacked: with 150 MB unread on disks of 40 MB/s, no single failure stalled traffic for over 0.5 s, and a standby of c223497 was not waited for. A power cut of one machine or both, a stop of both and a forced switchover during the wait lost no message.

**How it ended.** [Both machines now write the log](two-disks.md). A standby's disk counts only once its WAL is whole, however long that takes (`StandbyThatJoinsABacklog.*`).
