# Back-pressure, and moving the log

**Decision.** When the link is the limit, the primary keeps the log's backlog to about 60 ms of the link's measured rate, and messages wait where they come from. Applications wait first and
peers second, and the standby is dropped only when a message has waited for about 2 s. A log that stands still moves to the management network long before that would cost the standby.

Since then, [mere load keeps the standby](bug-load-costs-the-standby.md), and a large commit may take longer.

## The problem

At 4f1461a input was held back at a backlog of 8 MiB, and the standby was dropped when the log was 150 ms late for long enough. Below about 450 Mbit/s the drop came first. So in `thin-link` a
burst cost the standby, and the crash in the middle of it restarted all 200 associations.

## The limit

A fixed 1 MiB had been seen to pass `thin-link`. But that is 400 ms at 20 Mbit/s, and on a link of 20 ms it would cap the log at 400 Mbit/s. The limit is instead what the standby has lately acknowledged in
one *period*, of 60 ms and six round trips. While the link has room that doubles in each round trip, so it does not get in the way of a burst.

## Who waits

[Overload of the CPU](overload.md) had taught us that peers must wait last. Past their timeout they lose their congestion windows, and the busiest then bear everything. So the applications are held back at half of the limit. Each is still
read once in 20 ms, so that it is not taken for dead. In a burst on `thin-link`'s link the commits then take 30 ms, and inbound messages waited 0.15 to 0.2 s at worst.

Packets are held back at the limit. If that goes on, the window that the peers are offered is halved in each period, down to 4 KB. It never reaches zero, so every SACK renews it and no sweep has to open it again.

**Our first rule closed the windows for nothing.** An application that is behind makes large commits, and the drill's reach 1 MiB. One of them filled the backlog, which we blamed on the peers. Their windows closed, and the standby was dropped
3.4 s into a burst that the link could have borne. `thin-link` passed only because its fault comes at 3 s. Windows now close only while the applications get less than a tenth of the link.

## For how long

The promise is 3 s, but the wait is out of sight: it is in the peers' queues, and in the application's.

| what we tried | what happened |
| --- | --- |
| Drop the standby after a fixed time of back-pressure | Not built. Only 3 s is safe, and `thin-link` has 6.7 s of it, in which a message that waits its turn waits 1.6 s. |
| The library stamps its stream every 10 ms, and the gateway reads the wait from that | Exact, up to 0.4 s. The drill's application then stops handing over, as a sensible one would. With 2.7 times the load for 3 s a message waited 4.1 s, and the standby was kept. |
| Take the rate of requests from those first stamps, and assume that it goes on (kept) | The wait that the stamps showed grew by 0.40 s a second at twice the load, and by 0.79 at 2.7 times, as arithmetic says it should. The second run dropped its standby after 2.5 s, with a worst wait of 2.2 s. With 2.2 times the load for 14 s, it was 3.7 s and 2.4 s. |

For the peers there are no stamps. Their wait is taken as four fifths of the time that their windows have been closed. With inbound traffic alone at 1.15 times the link, the standby was dropped after 2.6 to 2.7 s. The worst
wait was 1.3 s with even traffic, and 1.9 s with skewed.

**That estimate took messages to wait their turn, and they do not.** The drill's application serves its associations in turn instead. In bursts without a fault, where the estimate peaked at about 1.6 s, some messages waited 2.8 and 3.0 s, and
3.5 s with skewed traffic. A lower limit would have dropped the standby within about half a second of `thin-link`'s fault. So once the estimate passes 0.8 s, we assume that what joins the queue then may wait until it is empty.
The burst without a fault now costs the standby after 4.1 to 4.3 s, and the worst waits were 2.2 and 2.3 s, and 2.7 s with skewed traffic. (Counting from 1 s gave 3.1 s there.)

A standby that is steadily 160 ms late used to be dropped within a second. It is now kept, since nothing waits long for it. From 250 ms it is still dropped, because a large message needs a dozen round trips.

## Moving the log

A log that stands still is another matter, since the peers hear nothing meanwhile. [Its limit of 250 ms](late-standby.md) stays. But heartbeats may pass where the log does not, and then the standby has no reason to dial elsewhere. So the
primary names the network to avoid in its heartbeats, after 50 ms and three round trips in which the mate's loop ran and acknowledged nothing. It tries the link again after a few seconds, and waits twice as long each time that fails.

The simulator's `hitch` class again holds up the log for as long as 350 ms, and half of the time loses it, wherever `link.fallback` is on. Without fallback 240 ms is still the most, since the limit has not changed.

`hitless init` turns the fallback on. The key's own default is still off, so that an upgrade does not put 150 Mbit/s on a management network unasked.

## The simulator

It now runs the real transport, over a link with a rate, a queue, loss and distance. If a pair drops its standby with no fault in force, the primary loses power at once, and that counts as a single failure.
At first that check could not fail: with the old limit of 8 MiB put back, 8,000 seeds still passed, because no run had enough load. Some runs now have surges of 700 KB on a link of 8 Mbit/s.
With the old limit 15 of 5,000 `noisy` seeds fail, and with the new none. When each surge was a single commit, 9 still failed. One batch then takes the link 700 ms, in which the peers hear nothing, and
the standby has to go. That is a real limit, and is in the known issues.

## Packets wait for a mate that is catching up

For such a mate only requests were held back, and windows narrowed. But a peer may always send one packet, and in a simulated storm on a link of 8 Mbit/s that alone filled the link.
The mate stayed 240 to 700 ms behind for 90 s, and was never admitted. We first blamed its own relaying. Now the peers' packets wait too, for at most 60 ms, and that seed's two rejoins take 1.2 and 0.9 s.
