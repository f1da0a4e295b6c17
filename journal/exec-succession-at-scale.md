# A successor with 2,000 associations

**Decision.** Data waits until every replay that has begun is done or has failed, and no replay is late while others make progress. One ASP of each server is replayed first. A Diameter program's first watchdog is answered by the replay.

## Data flowed while replays went on

A planned restart of osmo-stp with 2,000 ASPs lost 551 messages, unreported. Data was let flow half of `--claim-within` after the last association had been offered, although 449 replays were still to be done, and osmo-stp had no route for it.
That time was meant for a program that serves one association before it accepts the next. It now applies only when all that are left wait to be accepted, and starts again with each step of a replay.
A longer time would only have moved the loss to a larger site. The test is `test_data_waits_for_replays_that_together_take_longer*`: before, data came after 10 of 25 replays.

## freeDiameterd refused its first requests

After it has accepted a peer, freeDiameter sends a watchdog, and routes nothing there until it hears from that peer. A successor answered 7 requests in 10 restarts with a routing error.

The first idea was to hold data until the peer's answer had come. But that answer lies behind the data that has waited, so it would have to be read out of order, and one silent peer would hold up all.
The replay now answers that watchdog, with the identity in the peer's capabilities request. A program that sends none is not waited for. Later watchdogs go to the peer.

## The time that it takes

osmo-stp, 200 servers of 10 ASPs, 500 messages a second, with sends that do not wait. The longest gap in the traffic, on four cores of a busy virtual machine.

| | kill | planned restart |
| --- | --- | --- |
| replays by age | 5.9 s | 6.3 s |
| one ASP of each server first | 3.5 s | |
| and `getsockname` and `getpeername` from shared memory | 2.2 s | 2.3 s |
| and output commit, with default settings (the worse of two) | 2.0 s | 1.7 s |

osmo-stp announces each server that comes up to every ASP that is active by then. By age that made 203,896 writes, all of which the replay withholds.
Of the rest, most was round trips: osmo-stp makes seven calls to the sidecar for each association that it accepts, and four of them only asked for its addresses. A fifth of all the time is its own `poll`, since it accepts one association in each turn of its loop.

## Wake-ups

A Go successor took 2.7 s, or 1.3 ms for each association, though none of its three processes was busy for half of that time. Two thirds of their samples lay in waking another core, which on a virtual machine has halted.
It makes an accept and three calls for options, one after another. Each woke the goroutine that writes, the agent, the sidecar, the agent again, the goroutine that reads, and the caller.

These are medians of three kills, with 2,000 associations and the WALs in memory. The pair and the peers shared the cores.

| s | Go, six cores | Go, two cores | osmo-stp, five or six cores |
| --- | --- | --- | --- |
| before | 2.71 | | 1.57 |
| Go's calls that never wait get a connection of their own, which the caller writes and reads itself | 1.79 | 2.26 | |
| and the library, the sidecar and the agent [poll for 200 µs](../exec/spinner.h) around an accept or an option | 1.17 | | 1.04 |
| and the Go caller polls too | 0.90 | 2.91 | |

Polling lost on two cores, in spite of its back-off, so a process with fewer than four does not poll. Messages never cause any.

We did not build two other ways. To keep options in shared memory would serve only those that we had thought of, and real AMFs set others.
To yield while polling would hand a whole time slice to any busy neighbour, thousands of times.
