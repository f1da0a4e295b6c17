# The worst stall, and how we lengthened it ourselves

**Decision.** The worst stall is set by the peer's timers, and any slow answer of ours lengthens them until long afterwards. So we answer
handshakes promptly, and keep an INIT that overtakes a close instead of discarding it. Only adoption and shadowing get below the peer's own
failover time.

**What sets it.** With plain multihoming the gateway takes over in about 40 ms, and outbound messages wait little more.
Inbound ones wait for the peer. A `tuned` peer goes on sending new DATA to the dead address until its third timeout
there: 100 + 200 + 400 ms. Between timeouts that path's window is one packet, so a busy association's backlog waits the
whole 700 ms. Such a peer had been measured at 0.70 s against an ideal gateway. We looked for a conformant way to bring the third
timeout forward or to hold new DATA off the path, and found none: fast retransmission stays on the same path, and a closed
window only delays the timeouts. Only adoption and shadowing get below 700 ms ([docs/steering.md](../docs/concepts/steering.md)).

**The problem.** One run of `card-failure` showed 905 ms, against a limit of 1,000. Thirty short runs (rated load, churn,
power-off 3 s after set-up, 8-core machines, new seeds) gave 676 to 1,101 ms, 21 of them above 800. The worst message was
always on a *quiet* association, whose peer let a whole timeout pass without resending it.

**Wrong guess.** usrsctp resends only chunks older than its round-trip estimate, and that includes the handshake. So we
blamed the avalanche of 2,000 handshakes at set-up. The capture said that those were answered in 5 to 20 ms.

**Cause.** Every one of those associations that we traced had just been closed and reopened by churn. The peer sends
SHUTDOWN COMPLETE and INIT back to back. Handshakes had been given their own socket a little earlier, to survive an
avalanche of 50,000, and the INIT now overtook. RFC 9260, 9.2 says to discard it. The peer repeated it after 200 ms, timed
the handshake from the *first* one, and so believed in a 600 ms round trip for the next few seconds.

**Options.** Draining the other socket first only narrows the race, and does nothing for a network that reorders.
Answering the INIT at once departs from the RFC. We keep the INIT, and answer it when the SHUTDOWN COMPLETE comes
(`sctp/handshake/early_inits.h`).

**Result.** The same thirty runs: 679 to 730 ms on four machines, and 734 to 818 ms on a fifth that was slow at the time
(its handshakes took up to 60 ms).

**The lesson** is general: any slow answer poisons the peer's estimate for a path, and is paid for at the next failure.

## The same lesson at 50,000 associations

`many-associations` first showed waits of 12 to 14 s. The capture of the worst association had its first INIT
unanswered: 100 peers offer 100,000 INITs a second, which overflowed the socket, and usrsctp took the 1.2 s to the second
one for the round trip. Its first timeout on the dead address was then 4.5 s.

| handshakes | INIT answered within (median, worst) | COOKIE ECHO | worst stall |
| --- | --- | --- | --- |
| in the one socket, 16 MB | some lost | | 12.5 to 13.9 s (8 cores in all) |
| the same, 64 MB | | | 3.1 and 4.2 s (32 cores) |
| one queue of their own, 32 a turn | 809, 978 ms | 829, 980 ms | 5.6 s (8 cores) |
| a queue each, INITs first, by time | 4, 58 ms | 238, 330 ms | [about 2.6 s](avalanche.md#why-50000-associations-stall-for-26-s) |

Losing none was not enough, since a queue of a second poisons the estimate nearly as well. The first sample weighs about
twice the second in SRTT + 4 RTTVAR, and an INIT is much cheaper to answer, so INITs go first. The last row had 4 cores for
each machine; with 8 cores for everything, peers included, INITs still wait up to 0.5 s and the workload is marginal (2.95,
3.09 and 4.8 s).

## Two more, found by the soak

- **Giving way under shadowing** stalled `bare` peers for 1.0 to 1.1 s, against 57 ms for a crash. The standby kept only
  40 ms of packets, and it takes 100 ms to be sure that the primary has lost the peers' network. It now keeps all that
  arrives for as long as the primary does not report that it is keeping up. The stall fell to 110 and 152 ms in two runs.
- **A second failure soon after a first** stalled *outbound* messages for up to 1.66 s. Our reading is that the peer
  still counted the survivor's address as dead and SACKed to the other, while our probe backed off. The probe is now
  repeated as soon as the peer's heartbeat arrives.

## Two waits of just over 3 s, both partly ours

**Outbound, `tuned`, a second power-off just after redundancy: 3.009 s.** The capture confirmed the reading above, and showed
that its cure was too narrow. The peer received everything and SACKed it to the dead address, until its heartbeat revived
ours 1.5 s after the takeover. But a heartbeat repeated only a successor's *probe*, and this association had needed none. So
our timer ran its course, 0.5 + 1 + 2 s, behind a full congestion window. Now the peer's first heartbeat after any timeout of
ours makes us resend. Only the first does: resending restarts the timer, so a peer that sends heartbeats and never SACKs
would otherwise live for ever. We did not let *any* packet shorten the timer. That peer's DATA arrived long before its SACKs
did, and each extra timeout counts towards an abort. Six runs afterwards: 1.29 to 1.54 s, against 1.9 s or more.

**Inbound, stock usrsctp, one kill, adoption on: 3.1 to 3.9 s,** for one association of twenty, in 3 runs of 8 on a loaded
machine. We guessed a timeout of 1 s and a doubled one. The captures said this instead:

1. After Set-Primary the hole is on the old path and all later DATA on the new. A hundred SACKs drew no fast retransmission.
2. Nineteen associations retransmitted after one RTO, which took 1.3 to 1.4 s on that machine. The twentieth took two before it
   showed any sign of a timeout. We do not know why; an ideal gateway had seen the same once in 16 runs.
3. Just before that, at 2 s, our remedy for [forgotten holes](forgotten-holes.md) withdrew the gap blocks. The peer fell silent, as if its
   window were full again, and the retransmission came only with the *new* path's timeout, an RTO after that.

A peer that offers ASCONF now gets 5 s before the remedy. Others keep 2 s. In 24 runs afterwards, with 56 takeovers, the
two-RTO case came up in five, at 2.09 to 2.16 s, and nothing was worse. The machine was less loaded than before; a peer whose
timers run half as slow again would still pass 3 s. `hitless status` now predicts 2 s for such peers under adoption.
An independent run on the final code, with the machine overloaded, did pass it: 3.28 s for one association of twenty, whose
other stream flowed on, against 1.1 to 1.4 s for the rest. It had no capture, so the cause is assumed to be the same.
The likely reason, and a cure, came [later](peers-timers.md).

**Filling holes took too long for one turn.** By mistake we ran an unoptimised build, and in one run of eight the pair
changed primary every second until the end. All the peers retransmit together, and delivering what had waited behind their
holes took one turn of 34 ms. The standby took over before that turn's work reached it, so the holes remained, and the next
attempt had more to deliver. The release build never took 11 ms over it. But nothing bounded the work that filling a hole
releases, and with gigabytes held the release build did the same. A turn's reassembly is now bounded: see
[held-state.md](held-state.md).

## The sweep held up the backlog

A timeline of a takeover with shadowing showed the successor sending as fast as it could, about 190 packets a millisecond, for 15 ms. Most were the sweep's SACKs, at 128 associations a millisecond, and
the messages that had piled up waited among them. With shadowing those SACKs are not urgent, because the successor has heard every packet. Only the associations whose last messages may have died with
the predecessor are, and they come first. So with shadowing the sweep now slows to 32 a millisecond after the first 256.

| worst stall at rated load, ms: median, worst | 128 a millisecond | 256 at that pace, and then 32 |
| --- | --- | --- |
| 30 power cuts | 59, 76 | 51, 64 |
| 9 kills | 38, 45 | 36, 54 |
| 9 switchovers | 21, 40 | 12, 20 |

The two took turns on an idle machine, with the same seeds. An earlier try on a busy machine had shown nothing. The gain for kills is within the noise, and we tried no other pace. Without shadowing the
pace is unchanged, since there a peer may be waiting for the sweep. With it, the last of 4,096 busy associations and all the quiet ones are visited 90 ms later than before.
