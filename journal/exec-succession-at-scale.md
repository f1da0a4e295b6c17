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

## A Go successor's options

An AMF reads and sets its default send parameters, and subscribes to events, on each association before it accepts the next. Each call was a connection to the sidecar. The parameters were in shared memory already, and the events now are too, so the library answers all three itself.
With 2,000 associations and 500 messages a second on four cores, the median succession fell from 1.55 s to 1.17 and 1.02 s. What is left is the accept itself, and the replay of NG Setup.

To send the calls without waiting was rejected: a notification could then overtake the subscription to it. Other options still cost a round trip each.

At the rated load on eight cores, three kills and two power cuts then each left a gap of 1.1 s. Messages waited at most 2.6 s over the kills, which came one after the other, and 1.1 s over the cuts.
