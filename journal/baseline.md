# The baseline for speed work

**Decision.** Speed work is measured against the first commit that did the whole job. Each benchmark runs that commit and the present one in
turns, on one machine. An unreplicated usrsctp endpoint is the second yardstick.

commit: 4afab1591fdf38ec07358f0cfb4ee4810830e70e

The first commit on which the main job worked from start to finish: `card-failure` passed on it, the first time that the
layers were run together.

## Then and now

Three runs each, taking turns on one virtual machine with 32 cores, four for each gateway. "This version" here is `0407335653`, the first round of speed work.
Rates add up both directions. Every run is in [performance.md](../docs/performance.md).

| | `--baseline` (usrsctp, no standby) | first version | this version |
| --- | --- | --- | --- |
| highest rate with p99 under 10 ms, /s | 30,000 to 40,000 | 40,000 to 50,000 | 140,000 |
| p99 at rated load, ms | 390 (one run) | 6.0 to 133 | 1.7 |
| CPU a message at rated load, µs | 31 (the same run) | 16.6 to 16.7 | 27 to 30 |
| takeover, ms | – | 40 to 44 | 40 to 44 |
| worst stall, ms | – | 675 to 713 | 677 to 696 |
| the same with shadowing, ms | – | 245 to 334 | 63 to 75 |
| the same with 50,000 associations, s | – | 20, and one run never ended | 2.5 to 2.7 |

`--baseline` cannot keep up with the rated 60,000/s; its one run at that rate had `surge`'s mix of sizes. At 30,000/s its
p99 is 0.6 to 1.4 ms and it spends 44 to 50 µs a message.

The rate tripled and the p99 became steady, but CPU a message got worse: the first version's one thread is saturated at
the rated load, and the helpers that relieve it send more, emptier packets ([packet-io.md](packet-io.md)). The takeover
did not move, since 32 ms of it is the wait for heartbeats. Nor did the plain stall, which the peers' timers set.
