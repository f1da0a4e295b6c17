# Few sends wait ahead of a commit

While an application's requests queue at the gateway, its library may have only 150 ms of sends on their way, and at least 64 KiB. Further sends get `kQueueFull`, those of the busiest associations first; a commit without sends never does.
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
A pause of the gateway does not start it, because the wait must last (`SlowReading.*`).

## Sends that starved in `storm`

With the window, `storm` had outbound gaps of 2.6 to 3.4 s. We suspected the gateway's queues. But the application's own record showed that it had *offered* nothing for those associations, for 3.6 s, and that the gateway passed on what it was given within 0.3 s.
The drill's application took 128 messages from each queue in turn. Before the window it was never refused as a whole, so its queues were always short. Now 2,000 were long, and a round was 256,000 messages.

No library can send what it is not given, nor reorder commits. So the application now takes fewer from each queue the more are waiting, and the guide tells others to. That alone, with a smoother window, took seed 5 from 3,433 ms to 1,093 and 949 in two runs whose generator was short of cores.

It had two more faults of that kind. It read 1,024 events for up to 65,536 sends, so messages lay in its own library for a second after a takeover. And it queued its schedule no faster than it sent, so at a skew of 1.2 it offered nothing for a quiet association for 6 s; now the gap is 545 ms.

Equal turns then failed three seeds of ten in another way: the busiest association waited for the whole drain, up to 31.7 s against 30. With turns in proportion to each queue's length, all ten pass, with stalls of 16 to 26 s.
For a minute at twice and at five times the capacity, one core carried 130,000 to 140,000 messages/s. On another machine it kept up with 160,000, so that is about 85%, and short runs there carried from 145,000 to 239,000. A profile shows no waste; nearly every message has a packet and a SACK of its own.

An application that calls `Send` needs no queues of its own to be fair. The library refuses an association that holds more than four times what is free of the window, and keeps the last eighth for those that hold nothing. Before, one busy association made it refuse all the others.

- **The window follows the mean of four intervals.** By the last one alone it collapsed between two spurts of reading. By the recent peak it let in two large commits at once.
- **It begins when the wait has risen three times in a row,** after 150 ms in place of about 400. In `slowed-link` the first second then took on 1,900 sends in place of 2,900.
