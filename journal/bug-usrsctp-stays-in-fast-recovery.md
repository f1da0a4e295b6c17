# A busy usrsctp peer's congestion window stops growing

Found by running every workload at its full scale. Status: **open**, and no fix has been tried.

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

**A cure to try.** A round trip after a hole has closed, send one SACK that has a gap block, and then the true one. The second takes usrsctp's long way, with a cumulative TSN that has moved.

**Test.** `OvertakenPacket.KnownBugPeerRegainsItsWindowAfterANeedlessFastRetransmit` has the real usrsctp on virtual time. Its window stays at 30 messages for 50 round trips. The control, with no fast retransmit, passes.
