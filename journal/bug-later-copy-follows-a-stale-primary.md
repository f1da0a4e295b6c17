# A node gave up its later copy, and followed a stale primary

Found by the outside check of the clients' record, and by the simulator (`--class rollback --seed 770070120`). Status: partly mended; [the known issues](../docs/known-issues.md) have the rest.

**How it showed.** A primary was frozen, and its standby took over. That restarted, with an arbiter that had gone back to the moment of the freeze. It spooled its WAL, and joined the woken primary.
The spool bore the living lineage's name, so about 1,000 SACKed messages were never offered. Likewise a mate that had made a cold start helped the former primary to write its ended lineage into an empty arbiter, and 1,000 released messages came again without a flag.

**Cause.** A copy that was later than the record was treated as one of an ended lineage. It is the proof that the record is wrong.

**Fix.** `pair::FurthestCopies` notes every copy that the machine has had: its terms, its WAL, its note and its spools. A joining node or a primary that knows of one beyond the record *voids* the record, without a knock, which a stale primary would answer.
A void record names nobody, and has the epoch of that copy. It ranks above every record of an earlier epoch, and below every other. So a stale primary steps aside, and a sound one takes it for a reset and restores its own.
If no sound one is heard for `cold_start_after_ms`, or for a knock's time while both machines are joining, the lineage ends. A primary also steps aside if its joining mate holds a later lineage, which heartbeats already told. So no format has changed, and a stale primary of 2.0.0 is stopped too, at its next poll.

**The first fix dropped sound calls.** It ended the lineage at once. The outside test of that fix put the arbiter back to before a switchover, and booted the standby: 3 ms after its start it ended the lineage of a primary that had the latest state, in 9 of 9 runs with spares or a paused primary.
All three variants of that script now pass, and so do both of the original one.

**Not chosen.** To listen first, and write nothing meanwhile, leaves the record to a stale primary that wakes, and a sound one may be paused for longer than anybody listens.
A new field in the heartbeat reaches no primary from a displaced machine, and none of 2.0.0. The record reaches both.

**Tests.** `ForgetfulArbiter.MakesNoMachineGiveUpALaterCopyForAStalePrimary`, `LetsNoBootingMachineEndTheLineageOfThePrimaryThatIsAhead`, `LetsNoStalePrimaryHideALaterSpool`, `IsNotGivenTheRecordOfAnEndedLineage` and `IsNotGivenTheRecordOfAnEndedCluster`.
`ArbiterThatReturns.AndGoesAgainAfterATakeoverThereLeavesOnePrimary` took any lone primary for a second one. Its stale lineage now ends and another begins, so it compares lineages, in every millisecond.

**Cost.** Calls drop where they went on with a wrong history. Suppose that an arbiter has forgotten a lineage, and another began under a lower name. The forgotten one's machine then ends it needlessly on its return, because names alone cannot tell it from a stale one.

**What remains.** The stale primary serves until the machine with the later copy reaches the arbiter, or an application gives it away. Meanwhile it [withholds or flags](bug-two-primaries.md#what-a-cut-off-primary-may-deliver) what may have been spooled.
