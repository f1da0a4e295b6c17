# 128,000 handshakes at once

**Decision.** An avalanche of handshakes may be slow, but it must not draw an ABORT from us. So we remember the tags that we have lately
offered, and abort no packet that bears one. With that, 128,000 associations survive a failover, though they still miss the 3 s.

**The problem.** With 128,000 associations, 9 to 15% failed or restarted, some before any traffic. We suspected port
clashes in the drill, and the standby's relay. It was neither.

**How we knew.** On 8 cores nothing restarted: the peers were too slow to make an avalanche. One run on 30 cores, of a busy
host, had 24,648 restarts, and its capture 103,000 ABORTs of ours. The usual story was this:

```
-5.720  peer  COOKIE ECHO          waits in the cookies' queue, for more than the peer's RTO
-4.601  peer  COOKIE ECHO again, and a HEARTBEAT: the timeout has made the path potentially failed (RFC 7829)
-4.564  we    ABORT                the heartbeat took the fast queue, and belongs to no association yet
-4.503  we    COOKIE ACK           the application is told of an association that the peer has given up
```

So it was ours, and a consequence of [giving handshakes their own queues](worst-stall.md). Three faults lay behind it.

1. **The ABORT.** It needs no avalanche: one lost COOKIE ECHO makes such a peer send the same two packets.
2. **605 ABORTs left after the COOKIE ACK,** and ended live associations. An ABORT waits at the barrier before it leaves, and
   is dropped there if a handshake completes meanwhile. But the barrier matched the two only by the peer's tag, and an
   out-of-the-blue ABORT bears ours.
3. **125,000 cookies were called stale.** We keep a [tombstone](cookies.md) for each of the last 4,096 closed associations,
   and refuse any cookie that is no newer than a tombstone that we have forgotten. A tombstone bore the time at which its
   association opened. So once 4,096 had closed, every cookie still in the queue was too old, and their peers began again. A
   tombstone now bears the time at which its cookie was made.

| options against the first fault | |
| --- | --- |
| Hold ABORTs while the cookies' queue is not empty | Misses the standby's queue, and a cookie that was lost |
| Never abort a lone heartbeat while INITs are being answered | With steady churn, an idle peer would never learn that its association is gone |
| Let the tag prove that we made it | Spends bits of the tag, and a keyed hash for each INIT |
| **Remember the tags offered in the last 10 to 20 s, in two bitmaps** | 512 KB. A false match delays an ABORT by one heartbeat |

Only the last was built.

**Seen and left.** In that run a few associations ended half open, each side with another of our tags, and 48 messages waited
on them. In the one that we traced, a late Stale Cookie error had made the peer drop a good cookie, which was still in our
queue and was accepted. usrsctp keeps its own tag for the next attempt, so RFC 9260, 5.2.4 C has us discard the newer cookie.
Such an association fails, and is reported, when our retransmissions run out. It cannot happen without a stale cookie, and
here the third fault had supplied those.

**Result.** Three runs of 128,000 afterwards, on 20 and 30 cores of a busy host: no association failed or restarted, and no message
was lost. Their worst stalls were 9 to 31 s, with the peers short of processor time. So the aim is still missed, for the reason below.

## Why 50,000 associations stall for 2.6 s

We had expected a `quick` peer to need one RTO. The captures show three parts.

| | |
| --- | --- |
| 2 s | At a timeout usrsctp resends only what is older than its round-trip estimate. A younger message stays on the dead path until the doubled timeout, even though that path is no longer used. SACKs cannot reach it: misses count only within a path |
| 0.15 to 0.45 s | Its clock counts sleeps, so on a busy host 2 s take 2.16 to 2.44 s |
| 0.3 to 0.5 s, **ours** | The round-trip estimate itself. An idle association has only its handshake to go by, so the estimate is 1.1 times as long as we kept its COOKIE ECHO waiting |

The peers offer a handshake every 10 µs. One costs the loop about 17 µs, and keeps two sending threads busy as well, so the last
of 50,000 cookies waits 0.35 s. At 128,000 it waits 1.5 s or more, and the estimate then exceeds RTO.Min and stretches the timers too. The
loop's profile is flat: reading 12%, writing to the link and the application 12%, page faults 6%, and no function above 4%.

| attempt | cores: all, a machine's | associations over 1.9 s | worst stall, s | the same two figures without the change |
| --- | --- | --- | --- | --- |
| the peers dial five times slower, to find the floor | 20, 4 | 64 | 2.46 | 527; 2.72 s |
| send batches as one UDP datagram (segmentation offload) whenever sending is behind, sorted by peer | 30, 4 | 999 to 1,605 | 2.58 to 2.96 | 828 to 1,050; 2.55 to 2.65 s |
| send a late COOKIE ACK from the *standby's* address | 30, 4 | 163 | 2.63 | the same |
| the same | 20, 3 | 907, 867 | 2.60, 2.61 | 2,897, 2,941; 3.19, 3.14 s |

Other work shared the host, so a tenth of a second means little. Five more runs, in which that work had the machines' own cores, waited 2.7 to 31 s.

The last attempt works, because usrsctp books the sample against the address that answered. **We did not keep it.** By its
source, usrsctp then also takes the dialled address for one that has missed a heartbeat, and while that path carries traffic
it sends none to clear the mark. A peer without quick failover would double that path's RTO every half minute for the rest of
the association's life, and so stall a second longer at a failure. The gain would be half a second, for `quick` peers only,
in the first minutes after an avalanche. A stateful firewall would drop the packet, too.

So this stall is explained and not cut. It shrinks by 55 ms for each microsecond saved on a handshake, and the peers' heartbeats wear the estimate down over some minutes.

## The order of an avalanche

[Fair shares](fair-shares.md) made `many-associations` fail two runs of three. By RFC 9260's formulas, the peer's estimate after a handshake is 1.4 times the INIT's wait and 1.1 times the cookie's, so we took both from the capture. There were three causes.

1. **Newcomers overtook.** All strangers share one slice of a turn. A packet whose sender had nothing waiting took it at once, and the senders with a backlog got what was left. So half of the cookies waited 108 ms or less, and
   some for the whole avalanche, 549 ms. Now no stranger goes ahead while another waits.
2. **The turns were small.** Cookies were read for a tenth of a turn, and the slice held 55 of them, so the loop was a fifth idle with thousands waiting. Cookies now get as long as INITs, the slice is three times as large,
   and eight packets of one sender are served in a row, so that their answers leave together.
3. **The gateway's niceness counted for nothing.** Where the kernel groups processes by session, it counts only within the group. Without cores of their own, the sending threads spent half of their time preempted by the peers that they had woken.
   A gateway that leads its session now sets the group's niceness too.

| 50,000 handshakes | the longest wait of an INIT, ms | of a cookie | worst stall, ms |
| --- | --- | --- | --- |
| 16 shared cores, 174bd3d | 62 | 909 | 3,253 |
| the same, with the first two cures | 56, 76 | 602, 611 | not run |
| the same, with all three (31c36e6) | 49 | 466 | 2,659 |
| 32 cores, 6 for each machine, before the cures | 171, 72 | 675, 549 | 2,850, 2,683 |
| the same with all three (0268e13), on a host that took the cores away for a tenth of the time | 48, 72 | 529, 523 | 2,729, 2,750 |

The waits are now even, but the runs on 32 cores show no gain in the stall, and their hosts differed. The parts of the second cure were within the noise one by one. With the first, they cut the longest wait of 128,000 lean peers' cookies from
893 and 1,035 ms to 780 and 848. We also tried real-time priority for the sending threads, without any of the cures. It gave 530 ms twice, and we dropped it, because those threads could then hold up the loop.

**128,000 still miss the 3 s:** 7.5 s over UDP and 7.7 s over IP on that last host, where the slowest cookie waited 1.6 and 1.7 s. After a second the peers repeat their cookies, which adds half as many again. To pass, the pair would have to
open about 65,000 associations a second, and it opened about 45,000 there. The loop's profile is flat: page faults 10%, reading 7%, writing to the link and the application 12%, and no function of ours above 4%.
On 16 shared cores, where the peers are slower, one run over UDP took 3.9 s.

### A failure that we have not explained

At 306773c, on 16 shared cores, seed 9171 stalled for 2,734 ms and seed 9172 for 6,835. That run had an ordinary p99, so few associations waited so long, and we did not keep it. To get a capture we ran its avalanche 14 times more,
and the whole workload once. No handshake packet was repeated, the slowest cookie waited 375 to 543 ms, and the whole run stalled for 2,536 ms. That does not clear it.

Such a wait fits a peer that believes in a round trip of over 2 s, as after a lost INIT or INIT ACK. In 10 of the 14 avalanches the loop logged turns of 10 to 13 ms, with the time that it woke late. A longer one could let the lease lapse
or cause a takeover, and lose handshakes that way. That is a guess, and the place to begin.
