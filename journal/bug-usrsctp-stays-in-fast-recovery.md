# A busy usrsctp peer's congestion window stops growing

Found by running every workload at its full scale. Status: mended.

**How it showed.** In one run of `routed-sites` the busiest association, which has 3,700 messages a second, sent six in each round trip for 20 s. Its messages waited up to 8.2 s. Nothing was lost.
One run of `spares` also had that association fall behind, by 2.6 s after a switchover. We did not trace that one. The next run of each passed, and so did one of each on a88c4fc7.

**Cause.** It is in the peer, and we provoke it.

1. As the mate returned, we sent SACKs with gaps. We take it that a relayed packet had been overtaken, and that the peer began fast recovery.
2. usrsctp ends fast recovery only in `sctp_handle_sack`. That sees the SACKs with gaps, and the first one after them. All others go to `sctp_express_handle_sack`, which never ends it.
3. If a packet was only late, its hole closes before the rest of the flight has been acknowledged. So the recovery does not end, and no path's window grows. The capture shows a steady 24 chunks in a round trip.
4. The next takeover steered the peer to a path whose window an earlier timeout had left at one packet.

a88c4fc7 sends the same SACKs. But a round at the rated load is now 1.4 ms in place of 1, so a window of one packet carries less.

**A wrong guess.** We first thought that the recovery outlasted a timeout. A timeout ends it, so two tests of that passed.
In the test below the window also grows again after one timeout's length, though nothing is resent. We do not know why that did not happen in the drill.

**Fix.** See `RecoveryExit`. After any disorder, the 8th, 32nd and 128th SACK that covers two new chunks has a forerunner in its packet. That is the SACK which we would have sent if its last two chunks had changed places.
The true one behind it then takes usrsctp's long way, with a cumulative TSN that has moved. A successor does so for every association that it inherits, since it cannot know of the hole.

| other option | why not |
| --- | --- |
| Once, a round trip after the hole has closed | It needs a clock, and the peer's round trip includes our queues. One lost packet would leave the bug. |
| A gap block at offset 1, which needs only one new chunk | RFC 9260, 3.3.4 advises against it. A busy usrsctp peer with one address sends no heartbeat, so we could not keep it to that stack. |
| Every 64th SACK, for ever | It needs no state, but a peer's operator would read those gaps as losses. |
| A rejoin that reorders nothing | The network may reorder too. The relayed and the direct packets take different ways, so the primary would have to hold the direct ones back. |

**Cost.** No packet. Three SACKs after each disorder or takeover are 20 bytes longer, and only on busy associations. Every other SACK costs two comparisons.
With the other fixes of that time, `pair_speed` at the rated load counts 0.3% more instructions than on 11088ba9, and the same packets.

**Tests.** `OvertakenPacket.*` have the real usrsctp on virtual time. Its window stayed at 30 messages for 50 round trips.
