# What is still open in spools and libraries

Each has a test that is expected to fail. None of these fixes was built.

| bug, and its test | the fix | what stands in its way |
| --- | --- | --- |
| An arbiter that is put back under its old identity hides a later spare, if the machine in between has lost its disk. `*UnderItsOldIdentityHidesNoSpare*` | Wait for [`unknown-spare`](bug-stale-spool-behind-a-lost-disk.md) whenever a keeper has no copy, whatever the record says. | The pair sees the same after any blackout in which a disk is lost, as `RestoredArbiter.NorDoesAnEmptyDiskThatTheRecordKnowsOf` has it. Each of those would need an operator, and so would a spare that had only begun to catch up. The runbook demands a new identity. |
| Two living workers each get the notice of a send that the pair has lost. `*OnlyOneOfTwoLivingWorkers` | The sender reads the others' reports before it gives a relayed send that the seal lacks. | The other's report is final only once that has taken its `Lost`, and each may be waiting for the other. Reports are also given only while a spool is on offer, and there may be none. It needs an order among the workers, or a claim in the log. |
| A paused owner keeps the batch in its hand, though its twin has committed it, while the old primary is away. `*CannotCommitTheBatchInHand*` | A lone primary records each deposition in the arbiter. Or that `Commit` fails, and the batch becomes last copies. | The first makes a twin's takeover wait for the arbiter. For the second the library must keep a copy of every message until it is committed, on the path of every message. `AwaitAcceptance` does say `kStateLost`. |
| A spool lacks the last second without being called `damaged`. `*LacksTheLastSecond*` | Call it damaged whenever a machine of the last record has no copy of its own. `Head::maker` now shows that. | Every blackout that costs one of two disks would then be called damaged, though the other nearly always has everything. It would be right for a primary that was alone. But an empty lineage, or a spool of 3.0.0, shows no maker either. |
| An owner whose sending side alone is cut [reads on beside its twin](bug-deposition-is-not-heard-in-time.md), and so does one that is handed over in a short pause. | See there. | See there. |
| Associations restart if a standby takes over while its WAL is filling, and then crashes. `*ThoughItsWalWasFilling` | Resume from the old primary's whole WAL, with the successor's later facts on top. | Those are on two machines, and a resumption reads one disk. The node would have to fetch the other's log before it serves. Nothing is lost. |
