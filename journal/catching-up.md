# How a successor finds its place and catches up

**Decision.** We do not replicate which of our chunks a peer has received, nor the congestion window. A successor sends each association's
earliest unacknowledged chunk alone, and learns the rest from the SACK. It visits the busiest associations first.

**The problem.** A successor knows which TSNs may have been sent, but not which arrived, and has no congestion window. The
busiest rated association gathers 600 messages in 150 ms. A wrong guess can make a peer abort, and a peer delays the SACK of
a lone packet for 200 ms.

**Finding the place.** Replicating each SACK's gap blocks and the congestion window would cost facts on the hot path, and
still be stale. Resending everything that may have been sent would be 2,000 windows at once. Neither was built. We send the
earliest chunk alone with the I bit, and treat the rest as lost until the answer says otherwise. That needed no new
state: the ordinary retransmission code does the rest, behind one flag.

A test caught the flag staying set when a *replayed* SACK had already acknowledged everything, which throttled new data
to one chunk.

**Opening the window.** The engine works in turns, so all of a round trip's SACKs are read before anything is sent. RFC 9260
grows the window only while it is "fully utilized", and after the first SACK of a turn it no longer is. The table has the
round trips needed to clear 610 messages (L is how many packets one SACK may add to the window), in
`Takeover.HotAssociationCatchesUpInAFewRoundTripsWithoutATimer`:

| | round trips |
| --- | --- |
| only the first SACK of a turn counts, L = 1 | 14 |
| all count if the window limited the last sending, L = 1 | 8 |
| the same with L = 2 | 7 |

L is now 8, for peers that SACK [less often than every second packet](hot-standby.md#the-busiest-associations-window).

The same trap lies on the receiving side: one SACK a turn would give a bulk sender one step of growth a turn, and a
burst behind a lost packet one miss instead of three. So those two cases get more SACKs. That was reasoned, not measured.

**Seen with usrsctp,** one association at 4,000 messages/s each way, shadowing, power-off, one run: takeover 37 ms, worst
stall 61 ms in and 42 ms out, and no chunk appeared twice on the wire in either direction.

**Whom first.** The store keeps associations in order of their last fact, on the standby too. Keeping that order was
about 7% of the engine's time in one profile. It lets the successor reach the busy ones in 32 ms at most, where a walk by id
takes 2 s at 128,000 associations.
