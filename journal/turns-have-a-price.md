# The simulator prices each turn

**Decision.** Every turn of a simulated gateway is priced by what it is seen to do: 300 ns for a fact, 1 ns for a logged or restated byte, and 150 ns for a call to the allocator. A turn of over 10 ms fails the run.
Five histories let a crowd of 40 associations go of long queues at once. In those the price also holds up the loop, and a bystander's wait is checked.

## The problem

[Aborts](bug-aborts-stop-the-loop.md) and [holes that fill](bug-holes-fill-at-once.md) ended healthy calls, and no seed had shown it. Work took no time in the simulator, or a fixed time for each packet, and no seed had long queues.

## What could count the work

| option | |
| --- | --- |
| The engine's own estimate, `Context::work` | That is what was wrong: an abort was charged 10 µs. |
| A counter in each loop over items | The next such loop will be the one without it. |
| The thread's processor time | It sees everything, but a seed would not replay, and the test would depend on the machine. |
| Basic blocks, by the compiler's coverage | It sees everything and replays, but needs a second build of the core, and the suite must build on two cores. Not tried. |
| **Facts, logged bytes and allocations** | The core needs no change, and no seed is redrawn. It misses a loop that only reads. |

Ordinary seeds stay far below the budget: of 1,310 in eight classes, two had a turn of over 2 ms. None of 6,784 fresh seeds of all classes outlasted it.

## What it catches

| the code | the history | result, in two seeds |
| --- | --- | --- |
| notices made at once, and ABORTs not paced (limits-2) | `peers-abort` | turns of 20 and 28 ms |
| the same, and the application's aborts not paced | `application-aborts` | turns of 62 ms |
| only the pace taken out | `application-aborts` | turns of 45 ms |
| fillers not set apart (limits-3) | `holes-fill` | the bystander waits over 70 ms. With the fix it waits under 20 |
| as it was | `peers-vanish` | turns of 24 ms: [a new bug](bug-timeouts-stop-the-loop.md) |

limits-3 never had a long turn, so a budget alone cannot see it. That is why the price can hold up the loop.

## What went wrong on the way

- The allocator's count varies a little with what the process has run before. While it also set the length of a hold-up, a seed that failed in a sweep passed alone. Only facts and bytes set that now.
- With cores 40 times slower, each turn outlasted the lease, and nothing was sent at all. The histories slow them by 20 and by 2.
- Three of 500 fresh `storms` failed with turns of 11 to 18 ms. Each was the first turn of a process with a corrupt WAL, which ends its recovery. Nobody waits for that, so it is not priced, like the rest of the recovery.
- With 3,000 sends in each queue, limits-2 passed: its 18 ms were split among several turns. The history has 10,000.

## What is left

- One end restated its whole send queue to a follower that was amid a snapshot. That has [since been mended](bug-end-restates-its-queue.md).
- A standby applies all that has reached it. One that was five times slower than `WorkPace` assumes, and was catching up, fell behind the ends and had turns of 11 to 47 ms. That run did not replay, for the reason above.
