# After a resumption, SACKed messages waited behind a forgotten hole

Review: new, found by `make promises`. Status: mended.

**How it showed.** In `lone-disk` with seed 81408, a lone primary lost power and resumed from its WAL. On two associations, 266 messages that it then acknowledged in gap blocks, and 42 in the holes before them, had not reached the
application when the run ended, 25 s after the resumption. The associations were up, and nobody was told ([the verdict](../docs/results/promises/ee027ed.md)).

**Cause.** Both of usrsctp's paths had timed out in the outage, and it [forgot the hole](forgotten-holes.md). The gateway hid its gap blocks 2 s later, as it should. But on probation it showed them again after 2 s more, and then waited 90 s.
The peer resent nothing meanwhile. We infer that the outage had backed its timer off to more than 2 s.

**Fix.** On probation too, the gap blocks stay hidden until the peer retransmits (`HoleWatch`). The limit was there for a peer that discards our SACKs, and resends only a chunk that is newer than the watch.
Now such a chunk grows old within two periods, and one beyond the reach of a gap block counts at once.

**Tests.** `OnProbation.PeerThatForgetsAHoleIsMadeToResendThoughItsTimerHasBackedOff`, `GapBlocksStayHiddenThroughTheLongestTimeout*` and `HiddenGapBlocksDoNotShield*`.

**Cost.** The verdict on an old WAL may take one more timeout of the peer's.

**Limits.** A peer that retransmits, leaves the same hole open and then forgets it again still waits 90 s.
