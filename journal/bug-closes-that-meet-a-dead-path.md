# A peer aborts its graceful close when our answer takes a dead path, or waits

Review: new; akin to B64 and B69. Found by the check of the promises. Status: partly mended.

No message was lost in any of these. The peers that were traced had `carrier` timers.

- **A multihomed peer's source address cannot be reached.** Our SHUTDOWN reached its other address. But SHUTDOWN COMPLETE answers to where the SHUTDOWN ACK came from, and so do
  the answers to its repeats. The peer aborted after its tenth repeat, and the application had been told of a graceful close. `multihomed-one-way` failed in 2 runs of 2.
  **Mended:** SHUTDOWN COMPLETE now goes to each of the peer's confirmed addresses, since a successor does not know which path works. `Closing.OursEndsForAPeerWhoseSourceAddressWeCannotReach` and
  `ClosingGaps.SuccessorEndsOursForAPeerWhoseSourceAddressItCannotReach` show it. It costs a packet for each address, and if those are lost too the peer still aborts.
  Attacked: the first form held for crossed SHUTDOWNs, and sent nothing to an unconfirmed address. The present one was only read; `multihomed` 81407 passed.
- **One of two signaling networks fails.** The peer's second SHUTDOWN came by the live network after 120 ms. But we sent to the dead one until our own timeout of 300 ms, and usrsctp sends only half of its SHUTDOWNs where we hear them.
  **Mended:** such a SHUTDOWN draws a heartbeat to its source, and the answer moves our DATA there. The SHUTDOWN ACK goes both ways. It costs one early retransmission, or one more packet, in a close whose SHUTDOWN comes from another address.
  `TwoNetworks.*AClosingPeer*` and `ShutdownIsAnsweredOnTheNetworkThatItCameByToo` show it. In `tests/drills/known-bugs/close-on-a-lost-network.toml` the pair lost 6 associations before, and none with two seeds after. `--baseline` lost 83.
  `two-networks` seed 3103, which first showed it, passes. Its aborts after a kill fit [a starved packet thread](bug-starved-packet-thread.md).
  Attacked: with three addresses, the answer from the third moved our DATA to the second, though that was dead and the first worked. Mended: `TwoNetworks.*ToItsThirdAddress*`.
  The heartbeat took only the best path to the source, so a peer that only the standby reached still waited for our timeout. And the move counted as a timeout, which could report a sound address as unreachable.
  **Mended:** a heartbeat also goes back the way that the SHUTDOWN came, and DATA takes the first path that answers. A repeated SHUTDOWN gets a SHUTDOWN ACK that way too. Each costs one more packet.
  `TwoNetworks.*OnlyTheStandbyReaches`, `*ReportsNoAddressAsUnreachable` and `RepeatedShutdownIsAnswered*` show it. The drill above still passes; no real peer was reachable only through the standby.
  Attacked: in the rig, 3,840 closes were all graceful while one network was lost and the primary or the standby was cut off from the other.
- **Back-pressure alone.** A burst of 400 MB on a link of 1 Gbit/s held one SACK for 0.7 s, with no fault, and that peer aborted its close (`holding` seed 3101).
  **Partly mended:** while packets wait for room in the log, those of an association with at most 4 KB waiting overtake the others, in at most every other turn (`node::InputQueue`). Nothing overtakes a replay or a packet with its own tag, and an INIT overtakes nothing.
  `Primary.CloseDoesNotWaitBehindAnotherAssociationsBurst` and `WaitingPackets.*` show it. It costs the bursting associations up to half of the turns.
- **A shut window.** A peer that waits to close sets the I bit on every chunk (RFC 7053, 4.2). **Mended:** if such a chunk meets a full window, the window grows by its own size and 1.25 MiB, within the limits on memory. Our first form went by one chunk, so another Hitless pair, which sets the bit whenever it must wait, overran its window by megabytes (`test_long_answers.py`). One chunk now earns four packets, and only sixteen in a row earn the rest.
  `RealUsrsctp.CloseOutlastsAShutWindowWheneverItBegins` shows it. A peer with more than that to send, or behind full memory, still aborts.

**What is the peer's.** usrsctp aborts a close five times RTO.Max after it began (T5-shutdown-guard, RFC 9260, 9.2), which is 0.6 s with carrier timers. Nothing that it is sent puts that off:
`RealUsrsctp.ClosingPeerAbortsAfterFiveTimeoutsThoughItHearsFromUs`. So any endpoint that needs longer to find a path, or to finish sending, is aborted. The wait behind back-pressure is ours.
Linux has the same guard: it aborted one close at 2% loss, when a chunk of ours was lost twice.

**The attempt that failed.** We answered each repeated SHUTDOWN with a COOKIE ACK, which clears usrsctp's error count. It aborted all the same.

**Still open: back-pressure.** `test_promises_are_kept[holding-3101]` shows it by chance, since a close must meet the burst, so it is not run. In its last run before that fix, the abort came during the burst, 8 s before the kill. The peer's last two chunks waited 0.33 and 0.39 s for their SACKs,
so its first SHUTDOWN left with 0.25 s to spare. Two sends that the application had made 0.6 s earlier were still to leave. Our SHUTDOWN ACK came 58 ms after the ABORT.
It has passed twice since, which proves little. A closing peer that is itself part of the burst still waits, and so does every peer for the log itself. In `little-memory` 192401 one peer again aborted there, between two answered probes, which fits its guard.

A successor never sends from the address that it has adopted. In one run of `multihomed` that was the only path that worked both ways, and a close was aborted. That has no test of its own.

## Two more windows were in the way

In an overload the throttle left a closing peer one chunk in each round trip. So did its share of a slow application, and a probe then waited for its 24th send, as if memory were full.

**Fix.** A peer that begins to set the I bit is now spared by both. Under the throttle it gets up to 16 KiB, and all closes together get a quarter of what is served. A peer that has always set the bit gets nothing.

**Tests.** `RealUsrsctp.CloseOutlastsTheNarrowWindowsOfAnOverload` and `CloseOutlastsAPeersShareOfASlowApplication`.

**Left.** `KnownBugCloseOutlastsABurstOrAChokedLink` still fails, with commits of 240 ms. The peer's own congestion window then takes more round trips than its 0.6 s allow, and no SACK may leave before its commit. `holding` 3101 was not run again.

## With adoption, DATA did not follow

The outside check saw three such aborts (K49). With 40 associations of each peer opening and closing, `multihomed` showed 61 in five faults of 1.2 s, among 12,000 closes.

**Cause.** The heartbeat to the SHUTDOWN's source was answered within a millisecond, and the DATA still waited for its timeout. `Paths::Prefer` counted one error for each path, to make the answering one the best.
With adoption, the paths from the side of the handshake are forgiven their first error, so the count ran out. The tests of that fix had no adoption, which has since become the default.

**Fix.** It counts up to two for each. `TwoNetworks.DataFollowsAClosingPeerAwayFromEveryUsualPath` shows it.

| `tests/promises/run.py`, with `churners=40` and `seconds=30` | associations that failed, of about 12,000 |
| --- | --- |
| `multihomed` 4901, `peer_path both 1.2`, before | 61 |
| the same, after | 1 |
| `multihomed` 4902, with a switchover, a kill or a power cut amid that fault, before | 30 |
| the same, after | 1, which was not closing |
| `two-networks` 4903, ten faults of a network or a port | 0 |

Both runs of 4902 had long stalls under those double faults: 3.8 s before, and 3.4 and 10.1 s after. They are not traced.

**A long message.** In the one of 4901 that failed, our DATA arrived, and the peer's answers went to an address of ours that they could not reach. So we heard one SHUTDOWN in 260 ms, and each let out one congestion window.
`ClosingPeer` ignored that window only while an address of ours was known to be dead. Now it is also enough that a SHUTDOWN comes to another of our addresses than the peer's last DATA did. Only the peer's timeout does that, and a switchover does not.
`PeerClosesOnAFailedPath.*` is the test. A peer that has sent this primary no DATA gives no such sign.

**Left: a burst, a choked link or full memory** (K50). We looked for a way to stop usrsctp's guard, in its source of 0.9.5. It is started at `shutdown`, is never restarted, and is stopped only when the association is freed. So the whole close must fit into five times RTO.Max.

| what could shorten it | why not |
| --- | --- |
| Draw more DATA without a SACK | Its congestion window grows only when the cumulative TSN moves. The 20 chunks of `KnownBugCloseOutlastsABurstOrAChokedLink` take three windows and the SHUTDOWN a fourth commit, so commits must take under 150 ms. |
| Acknowledge before the commit | That breaks the first promise. |
| Without memory, spare a peer that closes | A close shows only in the I bit of a *new* chunk, and the peer sends one only when we have acknowledged the last. To notice it in time we would have to take a chunk of every association every 0.4 s, without end. |

So the only cure is a short commit, which is the link's matter.
On the real programs the choked link no longer showed it: `choked-link` completed 193 closes with seed 1, and 1,798 with seed 4904 and `churners=20`, and none was aborted. `holding` was not run again.
