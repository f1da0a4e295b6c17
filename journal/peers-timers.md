# What a gateway can do about the peer's timers

**Decision.** The gateway shortens a peer's wait only by telling it true things. It uses ASCONF to make a peer probe an address that it has
never confirmed. It forges no heartbeat's answer and no ICMP error, so a few cases still take longer than 3 s. [One exception](bug-slow-handshake-spoils-round-trips.md) came later.

After a takeover of 40 ms, the rest of a stall is set by the peer's timers. We went through each case with the sources of
usrsctp 0.9.5 and Linux 6.1 open, looking for something truthful that the gateway could say. Two cases had a cure.

## An address that the peer has never confirmed

**The problem.** An association that opens while the standby is down, or whose first probe is lost, has one usable
address. usrsctp without quick failover does not probe again for 33 to 65 s, and holds Set-Primary back until then. With
churn, 2.5 s after the standby's return, six associations stalled until the dead machine came back: 7.2 s.

| option | |
| --- | --- |
| Heartbeats or DATA from the unconfirmed address | Neither stack takes them as proof, and rightly |
| Leave the address out of the handshake, and add it later | Helps no peer without ASCONF, and harms those: they would never learn it |
| Add the address again (ASCONF) | Linux probes at once. usrsctp sees that it has the address, and does nothing |
| Delete it and add it, in one chunk | usrsctp probes at once. A peer that refused only the adding would lose the address |
| **Add first; if that is accepted and no probe comes, delete and add** | |

Deleting had been ruled out because it strands messages in Linux. It cannot do so for an address that no DATA was ever sent
to. We call the request to probe an *invitation*. It rides on an ordinary Set-Primary and is not replicated, so no format
changed, and a successor never has to delete the address that it sends from. We cannot see whether our *answer* to a probe
arrived, so a steered peer's first probe is answered twice.

Reading the source again showed two slips in the first version. usrsctp forgets a deleted address's UDP port, and a listener
may have no other, so a heartbeat from that address now follows. (By our reading, such a peer's first probe is still lost, so
the invitation gains it nothing. We did not run that case.) And we took *any* packet to the address for proof that the peer
had probed it, though it answers to unconfirmed addresses too. `hitless status` had believed the same.

**Result,** with `stock` usrsctp peers and three seeds:

| | before | after |
| --- | --- | --- |
| opened while the standby was down: worst stall, s | 7.19, 7.27, 7.22 | 1.04, 1.04, 1.03 |
| 1% loss, 600 associations: those that waited more than 8 s | 12, 9, 14 | 1, 3, 1 |
| the same: more than 3 s | 18, 13, 18 | 8, 4, 1 |

Linux with ASCONF waited 1.09 s in the first case (one run). Of three leftovers that we traced in the second, two had lost DATA on
the live path as well. The third had lost its INIT, and so believed in a round trip of 3 s.

## Set-Primary on top of adoption

**The problem.** Stock usrsctp with adoption once waited 3.28 s, and [had been seen](worst-stall.md) to take two RTOs for no known reason.

**The reason** is one that we read in usrsctp's source, and did not reproduce. When a timer has expired but its handler does
not yet hold the association's lock, a SACK finds no timer pending and starts one; the handler then believes that its timer
was rescheduled, and does nothing. That needs a stream of SACKs just at the timeout, which is what we supplied. After
Set-Primary all later DATA is on the new path, so usrsctp counts no misses against the hole on the old one, and a busy
association that would have recovered in a few packets waits for the timer. The reference peer's threads take turns, which
would explain why only other programs showed it: 320 recoveries of the reference peer had none.

So with adoption, Set-Primary now waits half a second. We did not drop it, and it still comes before the first timeout,
because it rescues the peer if its router has ignored the adoption. Forty associations at 100 messages/s, eight kills:

| | worst stall after each kill, ms | p99, ms |
| --- | --- | --- |
| at once | 1,031 to 1,044 | 979 |
| after 500 ms | 94 to 143 | 21 |

A quiet association still waits one RTO, as a `bare` one does.

## The 700 ms and the 1,025 ms

These are the two stalls that remain: 700 ms for `tuned` peers with plain multihoming, and 1,025 ms for `bare` peers with adoption.
The runs had rated load on 8-core machines, one power-off, three seeds. The attempts were throwaway patches of a few lines. All three
misstate something to the peer, and were tried only to learn what even that would buy.

| peers | attempt | worst stall, ms | |
| --- | --- | --- | --- |
| `tuned`, plain | none | 706, 709, 709 | |
| | close the window for 250 ms, to keep new DATA off the dead path | 1,410, 1,408, 1,421 | a timeout on a closed window is not counted against the path |
| `bare`, adoption | none | 1,026, 1,022, 1,025 | |
| | withdraw and repeat a gap block, to get three misses from one later chunk | 1,025, 1,023, 1,020 | usrsctp does not count a chunk twice |
| | keep the window closed between messages, so that each is a probe, which is resent when the window opens | 2,034, 2,038, 2,790 | and the p99 before the fault goes from 2 to 600 ms |

**No SACK can cure the 1,025 ms.** About 410 associations send something into the gap, and 79 to 97 of them wait for the timer. Of
those, 15 to 20 send nothing more within that second. The gateway does not know that their message exists, and a SACK can report only a hole
that has something behind it. Only hearing the packet helps, which is shadowing.

The busiest association used to be among those that waited, and so set the p99. It fills its congestion window within the gap, and can then send
nothing to reveal the hole. A routine SACK now waits up to 4 ms, for other reasons, so the successor nearly always has something new to acknowledge, which
makes room. With 3,600 messages/s on one of twenty associations, the worst stall was 1,015 to 1,034 ms in eight runs before that change, and
110 to 173 ms in seven of eight after it.

**The 700 ms is three timeouts,** which the capture shows at 100, 304 and 714 ms. The slowest message is delivered 20 to
25 ms after the third, as the backlog drains. We guessed that our first SACK, at 40 ms, restarted the peer's timer; it does
not. What does help is the peer's own setting. With an initial congestion window of 100 packets, all that falls due before
the first timeout is retransmitted by it, and one association at 3,600 messages/s waited 625 to 648 ms instead of 709 to 741.
A gateway could inflate that window by holding SACKs back. We will not cheat congestion control to save a tenth of the stall.

## Cases with no cure

[docs/steering.md](../docs/concepts/steering.md#waits-for-the-peers-own-timers) lists them. One earlier guess was incomplete: we had put
a 4 s stall on a lossy network down to a lost probe. In the run that we traced it was the *retransmission* that was lost.
Deleting the dead address would spare a peer with ASCONF the detour, but we can never know that it has no DATA in flight to
that address, and Linux would never resend such DATA.

The soak's 1.6 s is the peer's heartbeat period, 1 s and an RTO. Two more soaks (317 faults, at 0.3 of the rated load) had one stall over
730 ms, of 1,075. That peer had sent no heartbeat to the returned address in 1.7 s; usrsctp skips one if it sent DATA there less than an
interval before. Until the next it SACKs to the dead address, whatever the source of our DATA. To send on without those SACKs would
ignore congestion control, and do nothing for the inbound messages, which wait for the same heartbeat.
