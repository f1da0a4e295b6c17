# A put-back WAL hides the later checkpoint of a standby's spool

Review: new. Found by the simulator. Status: mended.

**How it showed.** `hitless-sim --class rollback --seed 7106000399`, one of 1,000 new seeds. The application read a message and committed it in transaction 31. Then the primary's WAL was put back, and the standby was stopped and wrote a spool.
The primary resumed from that WAL, crashed, and found it corrupt. The next instances were given the checkpoint of transaction 29, and not the message.

**Cause,** from the trace. The standby had the commit, since its spool lacks the message. That spool was read together with one of the later epoch, which came from the put-back WAL, and the later epoch's checkpoint was given.

**Not mended, and no fix was tried.** The reader would have to tell that an earlier epoch's copy is ahead of a later one's. As a rule the later epoch has rightly replaced what the earlier had not replicated.

**Test.** None. The seed shows it at d15bcc54. It was pinned as an expected failure until a change to the heartbeats shifted its dice, and 1,500 seeds near it then passed.

**How it ended.** [The pair now owns its spools](pair-owns-its-spools.md). If a WAL was resumed between two copies, the earlier one's checkpoints are given first, in a reading of their own.
The test is `Spools.ForkedHistoriesGiveEachCopysCheckpoint`.
