# A peer that timed out during a change of roles stayed with a primary that could not hear it

Review: none. Found by a developer, in testing other changes. Status: mended.

**How it showed.** With every sync held up for 300 ms in each 2.3 s, `drills/held-down-on-disk` exceeded its 2 s in 4 of 51 runs. The worst wait was 3.0 s, and nothing was lost.

**Cause.** It takes three faults. B misses one peer. A loses the application, and gives way to B. A slow sync makes that peer time out on A's address just then, so it repeats to B's. Two things of ours kept it there.

- B answered from its own address, though its self-test knew better, and turned to A's only after a timeout of 500 ms.
- B took A's address for a moment, as it does when a primary gives way for want of the peers. What the peer sent just then was lost, and left a hole.

**Fix.** A successor to a living primary begins with errors against the ways that its self-test has convicted (`Startup::broken_ways`), and for a second only a heartbeat's answer clears them.
A primary that gives way though it reaches every peer keeps its address, as in a planned switchover.

**Tests.** `StandbyWithBrokenPort.ThatBecomesPrimaryWrites*` and `HonestApplication.PrimaryThatGivesWayForItKeepsItsAddress`. `test_drill_bears_slow_syncs[held-down-*]` takes minutes, and runs only with `HITLESS_SLOW_TESTS=1`.

| runs of the drill that exceeded 2 s | before | first fix alone | both |
| --- | --- | --- | --- |
| A's sync held up for 300 ms at the change | 1 of 9 | 0 of 12 | 0 of 12 |
| B's sync | | 3 of 12 | 0 of 18 |
| every sync, as above | 4 of 51 | 2 of 30 | 0 of 30 |

**Cost.** None was seen.

**Limit.** A peer that has turned to the deaf address for another reason still returns only by its own heartbeat.

Attacked: in twelve drills the primary that gave way lost all or a third of its peers, from 0.1 s before the change to 0.2 s after. None lost a message, and the worst stall was 1.0 s.
