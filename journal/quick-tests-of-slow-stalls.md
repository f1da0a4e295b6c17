# Quick tests of stalls that take minutes to show

Eight known stalls had no test that `make test` runs, since the real programs show them only by chance, or on a large machine.
The simulator now plays each history as it is written, with `--stall NAME`. Each has a control that lacks the cause, and must pass.

A pinned seed was the other option. `surges --shards --seed 6000434` shows why not: every change of the core shifts the dice, and that seed has long passed while others of its class fail.

| `--stall` | history | seeds that stall | control, and its longest wait |
| --- | --- | --- | --- |
| `factory-timers` | A power cut without adoption. The peers have RFC 9260's timers and no quick failover. | 3 of 4 | adoption: 0.6 s |
| `slow-syncs` | The same with quick failover, and syncs of 225 to 450 ms. | 4 of 20, for up to 3.6 s | syncs of 10 ms: 1.7 s |
| `both-down` | Both gateways are down for 20 s. Only a message's wait after its SACK is timed. | 4 of 4 | an RTO.Max of 1 s: 0.5 s |
| `full-core` | The peers offer more than the processor carries, with no fault. | 4 of 4 | a processor four times as fast: 0.2 s |
| `burst` | A peer sends a burst, and takes 0.4 s over each answer. Only sends are timed. | 4 of 4 | a prompt peer: 0.2 s |
| `crowd` | 200 associations offer five times the capacity, and the power is cut. Only a standstill is timed. | 12 of 12 | a fifth of the capacity: 1.3 s |
| `thin-link` | The primary is paused amid bursts, on a link of 8 Mbit/s with a round trip of 20 ms. | 6 of 12 | a fast, short link: 2.5 s |

**The peer.** The simulator's own peer is kinder than usrsctp. In the first three it has the three habits to which the real stalls were traced: its timeout follows the round trips, a timeout resends only what is older than their estimate, and a chunk that has changed paths gets no fast retransmission.
With those, `slow-syncs` gives 3.6 s and its control 1.7 s, where the real drill gave 3.5 and 2.1 s.

**What they do not show.** `full-core`, `burst` and `crowd` are models at a small scale. They show that no rule bounds the wait, and say nothing of the real machine's speed.
`crowd` can stand still before its power cut, so it stands for both stalls with 20,000 associations. That the real ones have the same cause is inferred, and was not traced.

**What failed.** A storm with every message timed had no wait over 0.8 s, because its peers and its application stop writing when their queues are full.
A burst from prompt peers held up no send for over 0.4 s. One fault on the thin link, with no reordering on the peers' network, gave at most 2.7 s in 50 seeds.
