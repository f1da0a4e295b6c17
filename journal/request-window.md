# Few sends wait ahead of a commit

Once an application's requests have queued at the gateway for 200 ms, its library may have only 150 ms of sends on their way, and at least 512 KiB. Further sends get `kQueueFull`; a commit without sends never does.
There is no such limit while the gateway keeps up.

## The problem

An overloaded gateway reads requests at as little as 5 MB/s, and the library took 32 MiB of them. A commit then waited over 6 s, and the peers' windows stayed closed for as long. In one overload the primary SACKed 188,000 messages a second and delivered 81,000.

## Options

| design | result |
| --- | --- |
| Commits overtake sends | Our first plan, and wrong. If the process then dies, a message is consumed and the answer that it caused is lost. |
| A small fixed limit | Every takeover and every burst would give `kQueueFull` to programs that never saw it. Not built. |
| A limit from the rate of acceptance | Acceptance includes the disk and the link. Where a commit takes longer than the limit's time, the limit shrinks to its floor although nothing queues. Not built. |
| **A limit from the rate of reading, only while requests queue** | With 10 MB/s offered and 5 MB/s read, in virtual time, a commit is accepted within 160 ms, and the gateway still reads over 95% of what it can. |

The gateway already knew how long requests wait, from the stamps in the pings. It tells the limit, and the last request that it has read, in the `Role` that it sends every 50 ms. The limit is three of those intervals, so the queue does not run dry between two.
A pause of the gateway does not start it, because the wait must last (`SlowReading.*`). The gain under a real overload has not been measured.
