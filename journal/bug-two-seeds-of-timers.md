# With unusual timers and several faults, a last copy left the disk, and a pair stayed unprotected

Review: new, found by the simulator. Status: open.

**How it showed.** 2 of 5,000 new seeds of the class `timers` failed at 2f73c5a, both with several faults. In 910004873 a node took a message off its disk that no other machine had.
The run stops at that check, so we have not seen a loss follow. In 910004614 the pair, which had a spare, did not regain its redundancy. 5,000 seeds each of seven other classes passed.

**Cause.** Neither has been traced, and no fix has been tried. It is not known whether they are old or came with the fixes since 1.0.0.

**Tests,** expected to fail: `sim.known_bug_of_timers_*`. If one begins to pass, trace it at that commit before calling it mended.
