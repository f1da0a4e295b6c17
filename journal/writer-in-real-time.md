# The WAL's writer runs in real time

**Decision.** The thread `wal` has the lowest real-time priority, and an ordinary priority for its requests to the disk.
That takes a third off the p99 at the peak. An earlier version had real time and [gave it up](recycled-wal-files.md#measurements), for stalls that came from the second priority.

## How we knew

With [warm files](early-stock.md), a MB still took the writer about 2 ms on an idle EPYC at 600,000 messages a second. A loop that does nothing else needs 0.6.
The thread sleeps three times in a sync, and the pool keeps nine tenths of the cores busy. By `schedstat` it waited for a core for 6 to 20% of the time, which is about as long as it ran.

## The options

Runs of `ten=600,ip` on that EPYC, in one sitting, all with the early stock. Times are in ms.

| the writer | p99 of the run | inbound median at the full load | its wait for a core, in 2 s | rated load: p99 |
| --- | --- | --- | --- | --- |
| is ordinary | 57, 54, 70 | 12.3, 13.1, 12.9 | 401, 122, 401 | 9.6, and 6.6 without the stock |
| has a slice of 100 µs | 43, 39 | 10.8, 10.8 | 116, 140 | 5.0 |
| **runs in real time** | 35, 41 | 9.9, 9.5 | 2, 8 | 5.05 |

Real time by itself, without the stock, gave 55 against 84 and 138. A short slice needs no privilege, and does nearly as well. But it needs Linux 6.12, and does nothing beside a real-time neighbour.

## The old stalls

A real-time thread's requests get the real-time class of the disk's scheduler, unless it has chosen another. These are runs of `rated` on a Xeon, in turn:

| class of its requests | p50, ms | p99 |
| --- | --- | --- |
| real time | 3.16, 2.62 | 32.1, 15.7 |
| **best effort** | 2.32, 2.24 | 5.3, 5.7 |

We take it that `mq-deadline` then holds back the ordinary requests for which a sync also waits, as long as either WAL has one under way. We did not trace that.

## The price

The writer goes before the loop, unless that is in real time too. It has at most `wal_window` to copy before it needs the loop again, which takes about 3 ms. `realtime_priority = 0` turns this off as well.
