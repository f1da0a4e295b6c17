# A burst at the rated load stalls sends, and passes for a fault

Review: new. Found by the check of the promises. Status: open.

**How it shows.** In `rated-holding` the peers send 1 GB at once, on top of the rated load, while the application does not read. Before any fault was struck, the application's sends waited for up to 6.6 s.
The primary gave way because it "does not reach some peers", and its successor then dropped it as too slow for the log. Nothing was lost, and no association ended.

**Cause.** Traced only this far: the loops of both machines were full, with turns of 10 to 28 ms. Sends took up to 4.4 s from the application to the wire. The application's own sends were also up to 3.4 s late, on cores that it shares with the 60 peers.
So the rig may account for half of the stall, and its starved peers for the unanswered probes. The dropped standby is [known](bug-load-costs-the-standby.md).

**Since [windows follow the wait](taking-no-more.md),** the roles and the standby stay. Four bursts held up sends for 0.9, 1.0, 1.5 and 3.5 s.
In the last, the rig's application was itself 1.7 s late, its capture dropped packets, and the busiest peer answered only every 200 to 400 ms, which kept our congestion window small.

**Test.** `test_promises_are_kept[rated-holding-173105]`. It needs ten cores, so it is not run.

## A needless timeout ended slow start (K75)

`hitless-sim --stall burst` models the slow peer. Its round trip jumps to 400 ms, our timeout of 300 ms expires, and the slow-start threshold falls to four packets. The window then grew from 12 packets to 19 in 3 s, where the sends needed over a hundred.

The peer reports the resent chunk as a duplicate, which shows that nothing was lost (RFC 3708). The threshold is then restored, and the window doubles again from where it is. It reached 45 packets after 2 s.

That is no cure: 14 of 24 seeds still stall, against 20, and the worst is 3.3 s either way. In the seed that we traced, the window halved twice more with no loss on the network. We take that for fast retransmissions of chunks that were only overtaken.
Slow start alone needs about six round trips here, which is most of the 3 s. `rated-holding` was not run again.

**Test.** `Sending.SlowStartGoesOnAfterATimeoutOnlyIfThePeerHadThatChunkAlready`.
