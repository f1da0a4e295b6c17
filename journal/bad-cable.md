# Telling a bad cable from a full queue

**Decision.** The link learns what its cable loses from the datagrams that it sends gently, and shrinks its window only for losses well beyond that. A loss that has shrunk the window is not held against the smaller one.
The first probe for a lost last datagram waits at most 8 ms beyond the least round trip.

## The problem

With real processes, a link that suddenly lost 30% of its frames stalled messages for 2.3 to 3.3 s, and then cost the standby. In the simulator, loss of only 2% cost the standby in about one `noisy` seed of 300,000.
That is the worse fault, because the next crash then restarts every association.

[The window](link-transport.md) took three losses in a row, or more than 8% in all, for an overflow. We traced three seeds and the drill, datagram by datagram, and found four causes.

| cause | what it did |
| --- | --- |
| Any cable that loses over 8% looked like an overflow for good. | The window stayed at eight segments. Such a window is often lost whole, and each time the sender waited for a probe. |
| A real overflow was remembered for hundreds of datagrams. | Each loss by the cable after it shrank the window again. On a link of 14 ms, one batch of 200 KB then took over 250 ms. |
| The first probe waited for the smoothed round trip and four times its variation. | A queue of 170 ms had drained, but the estimate had not. One lost datagram of 71 bytes waited 254 ms. |
| A probe was taken for reordering. | The answer to a segment's last copy seemed to be for an earlier, late one. Losses were then believed only after 16 ms. |

## Options

| option | verdict |
| --- | --- |
| Never shrink on a link of our own | Rejected on paper. A thin link with a short queue would drop most of what is sent, the repeats included. |
| Keep the window at twice the measured rate times the round trip, as BBR does | Rejected on paper. It bears 50% of loss only by making as much at a policer. |
| Drop the standby sooner | It keeps the 3 s, and gives up protection on a link that can carry the log. |
| **Measure the cable** | A datagram is *gentle* if at most eight segments are in flight, which is the least window. No smaller window could have saved it, so its loss is the cable's. |

An overflow is now a share of losses above 4% and twice the cable's, and never under 8%. A run of three counts only while the cable loses under 5%. On the management network nothing is gentle, because others may have filled the queue.

## Numbers

On virtual time, at the rated log, for 4 s from the moment that the loss begins. Each cell is the longest wait in ms, from one run. A dash means that the link fell behind for good.

| round trip, ms | loss | before | after |
| --- | --- | --- | --- |
| 0.1 | 10%, 30%, 50% | -, -, - | 3, 6, 13 |
| 1 | 10%, 30%, 50% | -, -, - | 35, 149, 531 |
| 6 | 10%, 30%, 50% | -, -, - | 505, 333, 505 |
| 20 | 10%, 30%, 50% | -, -, - | -, 1,521, - |

A long link under steady load sends nothing gently until its window has collapsed, so it learns late. It then loses its standby, as before.

Bursts of 400 KB on a link of 40 Mbit/s with a queue of 32 KB and 2% loss, 1,200 of them, took at worst 285 ms at a round trip of 8 ms and 462 at 20. They now take 110 and 183.
A greedy sender on a short queue wastes as much as before, within two points.

In the drill, with 30% of the link's frames dropped for 4 s and no fallback, the worst wait fell from 2,628 ms to 113, and the standby was kept.

## What we guessed wrong

- **The first version passed on virtual time and changed nothing in the drill.** The test lost frames one by one. The drill's firewall drops a whole batch before the kernel cuts it into frames, so losses come in runs of up to 44.
  We had scaled the length of a telling run by the cable's loss, as if losses were independent. Real cables have bursts too. The tests now have both kinds.
- **Forgetting all losses at a back-off flooded a short queue,** by 15% where the test allows 10. Now the remembered share is only cut to the threshold.
- **Cutting it at every back-off flooded a long queue,** by 26%. A back-off for delay alone stops at a generous window, and it had erased the evidence for going lower.

## A distant log needs time to move

One `hitch` seed in 200,000 lost its standby although `link.fallback` was on. The log had just begun its way back to a link of 20 ms when that link stalled. It was moved again after 150 ms, and the move takes five round trips, which
the 250 ms did not leave. With fallback on, a log may now stand still for six round trips more. That changes nothing on a cable, and the limit of 400 ms on one commit still holds.

## A backlog that was let in

One `noisy` seed lost its standby 90 ms after admitting it. A surge had just begun on a link of 8 Mbit/s. The oldest batch had waited only 44 ms, so the mate seemed to keep up, but the backlog was more than 400 ms of the link.
Back-pressure would have prevented that, but it does not act for a mate that is catching up. A mate is now admitted only at a moment when its backlog is within the limit that back-pressure keeps.
