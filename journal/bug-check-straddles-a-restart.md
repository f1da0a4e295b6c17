# A check that straddled a restart had sound legs aborted

Found by the simulator: seed 3053 of the class `proxy`.

**How it showed.** The check's cookie was of the killed process, so its successor ignored it. After 4 s the backend counted as silent, and legs that it had accepted meanwhile were aborted.

**Cause.** Only messages spoke against a silence, and those legs were idle.

**Fix.** A peer's handshake refutes the silence of a check that was dialled before it.

**Test.** `Placing.CheckThatStraddles*`.

**Cost.** None.
