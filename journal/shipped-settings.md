# Testing the settings that ship

Two seeds of the simulator in three now have the settings that `hitless init` writes, and so have the drills and the unit tests of `node`. The other
modes keep their former runs. The change found no bug: it closed a gap in the evidence.

**The problem.** Each setting was drawn by itself, and the default heartbeat only one time in twenty, because heartbeats are most of a run's work.
So one ordinary seed in 600 had the timers, WAL, fence, adoption and fallback together. The unit tests defaulted to memory alone, which few users choose.

| option | result |
| --- | --- |
| Draw the shipped settings inside `DrawPair` | Not built. It redraws every seed, and twenty tests name one. |
| Draw the plan as before, and then overwrite its settings, by dice of their own | Chosen. `--settings varied` replays any earlier seed. 300 seeds took 23 s of CPU, against 16 s. |
| Switch the unit tests' default, and give each test of the other mode a line | 17 of 640 failed, all about a pair without adoption or with memory alone. Many more passed while no longer reaching the stand-in WAL that they were written for. |
| Switch the default, and run the suites again in the former mode | Chosen, for about six minutes of CPU. No test loses the run that it had. |

A plan keeps its own settings if it is about a single gateway, about other timers, or about a site whose addresses cannot move. Sizes such as `wal.slack`
stay as drawn, because the load is scaled down too: with the shipped 64 MiB no run would ever reach a checkpoint.
