# Who waits when there is too much

**Partly replaced** by [one policy](one-policy.md).

**Decision.** When there is too much to do, the peers' packets go first and the application's stream waits. That spreads the wait over all
associations, and costs no peer its congestion window. Output also lingers for up to 25 ms then, so that messages share packets.

Overload from one peer is now met by [fair shares](fair-shares.md), and a link that is too slow by [back-pressure](back-pressure.md).

**The problem.** `surge` sometimes stalled for 8 to 17 s on a slow host, though the pair fell short of the load by only 5 to 10%.
We had put that down to the peers' retransmissions, which "kept the loop behind". That was wrong: they were 4% of the traffic.

**How we knew.** In such runs the median wait was 60 ms, and the long ones all belonged to a few busy associations. The capture of one showed
its round trip at 100 to 200 ms, all of it spent in our own queue. That is past a `tuned` peer's timeout, so the peer lost its congestion
window, and won it back at one packet a round trip. A quiet association does not notice that. A busy one needs 50 to 90 round trips. So the
whole shortfall fell on a handful of peers, and any hiccup of the host set them back again.

Somebody must wait when there is too much. The worst wait is shortest if everybody does, and there is one queue that spreads a wait evenly and harms
nobody's windows: the application's stream.

**What we do.** Each source of input measures how long it waits for the loop.

- When packets wait 20 ms, applications get one read in a turn. Their commits and credit wait among their sends,
  so beyond the credit the deliveries wait too, in order, and the peers are slowed by their receive windows.
- When any input waits 8 ms or more, an association's output lingers for as long, up to 25 ms, and then shares packets. The further behind the
  loop is, the less a message costs it and the peers.

On one crowded machine, 8 s of `surge`'s traffic, one run each:

| offered, /s | | worst wait, ms | inbound p99, ms | chunks that peers resent |
| --- | --- | --- | --- | --- |
| 360,000 | before | 9,654 | 8,305 | 114,702 |
| | after | 470 | 200 | 1,796 |
| 400,000 | before | 12,829 | 11,409 | 146,281 |
| | after | 1,076 | 273 | 1,931 |

We had [tried](more-load.md#what-did-not-help) putting packets first before, and thrown it out. We judged it then by the median, which it makes
worse, and at a time when the application's credit was too small.

The lingering is the smaller part, and hard to see through the noise: with 500,000/s offered, the pair carried 364,000 and 352,000 with it,
and 298,000 and 362,000 without. The threads that send were about a sixth less busy.

The first version measured how long a source had gone without being read to its end. But near capacity a hiccup of 5 ms takes 50 to work off, and
output then lingered for 25. Now the end of the queue is marked, and the time to reach the mark is the wait.

**Result,** on a machine of its own with four cores for each gateway. Until then the pair had collapsed at 360,000 to 400,000/s.

| offered, /s | p50, ms | p99, ms (the worse direction) | worst wait, ms |
| --- | --- | --- | --- |
| 300,000 | 5.1, 3.3 | 15, 11 | 49, 52 |
| 400,000 | 8.3, 10.2 | 20, 24 | 88, 80 |
| 500,000 | 15 | 41 | 89 |
| `surge` at 400,000, with its power cut | 9.7 | 468 | 1,077 |

With only two cores for each gateway, `surge` itself still stalled a busy association for 7.6 s. Both threads were then saturated.
