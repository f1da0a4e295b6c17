# After a resumption, SACKed messages waited behind a forgotten hole

Review: new, found by `make promises`. Status: open.

**How it showed.** In `lone-disk` with seed 81408, a lone primary lost power and resumed from its WAL. On two associations, 266 messages that it then acknowledged in gap blocks, and 42 in the holes before them, had not reached the
application when the run ended, 25 s after the resumption. The associations were up, and nobody was told ([the verdict](../docs/results/promises/ee027ed.md)).

**Cause.** Both of usrsctp's paths had timed out in the outage, and it [forgot the hole](forgotten-holes.md). The capture shows the gateway hiding its gap blocks 2 s later, as it should, but showing them again after 2 s more,
because the association was on probation (`HoleWatch::Check`). The peer resent nothing meanwhile. We infer that the outage had backed its timer off to more than 2 s. By the code, the next try comes 90 s later, and is as short.

**A fix** has not been tried. Each period without gap blocks could last twice as long as the one before, and come sooner.

**Test,** expected to fail: `OnProbation.KnownBugPeerThatForgetsAHoleIsMadeToResendThoughItsTimerHasBackedOff`.
