# During a roll, the earlier release deleted a dead backend's copies

Found by the outside test of these fixes: pools-3.

**How it showed.** 50 messages were listed. The machine with 3.0.0 took over, and 75 s later none was.

**Cause.** A loss no longer ended the run, and 3.0.0 knows no holds.

**Fix.** Until both machines are upgraded, a loss also ends the run.

**Test.** `Copying.LossEndsTheRun*`.

**Cost.** During a roll, one leg's loss keeps all copies, as before.
