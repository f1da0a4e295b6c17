# Losses behind a narrow window

**Decision.** When the peer's window is full and at most three chunks are in flight, we resend the earliest once after a few round trips without progress.
That leaves the retransmission timer and the congestion window alone.
It is there because several ordinary losses in one queue could add up to 3 s.

## The problem

We listed the simulator's runs that passed but had waited long, to see which failure would come next. Nearly all had a peer with a window of 8 KB, messages larger than that, and 3% loss.
The gateway then has one chunk in flight at a time. No loss draws three SACKs, so each costs a timeout of 300 to 500 ms, and the queue behind it waits for them all.
In `ports` the worst had waited 2,577 ms. By the slope of that tail, about one run in a million would have passed 3 s.

## Options

| option | |
| --- | --- |
| Early retransmit as in RFC 5827 | It lowers the number of SACKs, and a lone chunk draws none. Not built |
| A tail loss probe for every flight, as in RFC 8985 | It needs a second timer for each message, and resends whenever the gate is slow, as in overload. Not built |
| Undo the back-off on progress | It saves 200 ms of a second loss, and nothing of the first. Not built |
| **A probe only while the peer's window holds us back** | The last chunk has the I bit then, so a SACK is due at once. Ordinary traffic never arms it |

**A wrong guess:** that a SACK without progress shows a refusal, and should call the probe off. With shadowing a SACK often comes twice, and one run still waited 2,428 ms. Without that rule the same seed waited 1,141.

**Another:** that the smoothed round trip would do. A fault holds the gate for 0.2 s, and that one sample kept the estimate too high to be of use. A run waited 2,408 ms that way. The wait is now three times the latest sample.

## Any full window

The limit of three chunks has gone, and the congestion window now arms the probe too. `hitless-sim --class surges --seed 40` stalled for 3,035 ms behind a window of 8 KiB.
Twice the log moved between the networks, and took with it the relayed SACKs of a whole flight, of four and five chunks. Each cost 300 ms. More chunks in flight are no help if no SACK comes.
The worst stall of 130 seeds is now 1,006 ms. The change also alters that seed's later history, so the proof is `FullWindowWhoseSacksAreAllLostDoesNotWaitForTheTimeout`. `--stall thin-link` still fails in 4 seeds of 16.
