# A peer that forgets to fill a hole

**Decision.** When a peer has not filled a hole for 5 s ([at first 2 s](bug-hidden-gap-blocks.md)), we leave the gap blocks out of a SACK, which makes it send again. We also do so [briefly after 1.25 s](bug-forgotten-hole-waits-five-seconds.md). We keep the
chunks all the same, so nothing that was acknowledged is lost. If the association fails first, whole messages behind the hole are delivered
before the notice.

**The problem.** In hopeless overload (the whole rated drill on two cores, with round trips of seconds) some runs ended
with inbound messages that never arrived although their association lived, and others stuck behind them for good.

**First guess, wrong:** that we refused the chunk that would fill the hole, or reneged by mistake over a takeover. The
capture of one association said otherwise. Our SACKs read `cumulative 61909, gap 61919-61935` for twelve seconds, the window was
open, heartbeats were answered both ways, and usrsctp sent no DATA at all. It had sent 61910 to 61918 once each.

**The cause,** read in usrsctp's `sctp_mark_all_for_resend` and not confirmed with a debugger. A timeout on one path marks
chunks for resending and moves them to the other. If that one times out before they have left, the function recounts the
marked chunks, but skips any that were sent more recently than the path's round-trip estimate, and then overwrites its
counter with the short count. Those chunks are now neither in flight nor waiting. Once gap blocks cover the rest, no timer
runs. It takes a round-trip estimate above RTO.max, so mostly overload; [one fault has done it too](bug-forgotten-hole-waits-five-seconds.md).

| option | |
| --- | --- |
| Nothing: it is the peer's bug | The stream stalls for ever, and the operator will rightly blame the gateway |
| More SACKs, for a fast retransmit | The capture already had three with new gap acks. usrsctp counts no misses against a chunk that is already marked |
| Abort after some time | Ends the stall, and loses the association |
| Withdraw one gap-acked TSN | Not built. With live traffic it would draw a fast retransmit, which does not recount |
| **Withdraw all gap blocks until the peer retransmits** | Puts those chunks back in flight, so a timer runs, fires and recounts |

To the peer the last is reneging, which RFC 9260 allows and both stacks tolerate. We keep the chunks, so the promise
stands. It starts after 2 s without any retransmission, later than a healthy peer's own first timeout. We thought it
harmless to one that has merely backed off. After Set-Primary it is not, so a peer that offers ASCONF gets 5 s
([worst-stall.md](worst-stall.md)).

**Measured,** one run each, 2,000 associations on two cores: 2,595 inbound messages undelivered before, 1,902 of them SACKed;
18 after, none SACKed. The runs are chaotic, so only the difference in kind means much.

**On probation** we first waited 90 s, because the [probation](probation.md) learns from what the peer makes of our gap blocks. But the outage
before a resumption is just when both paths time out. In one run of a lone primary that was killed for 0.4 s, 137 acknowledged messages still waited behind such a hole when
the run ended, 17 s later. The first withdrawal now comes after the usual time, and the probation forgets what it had seen. Only later ones wait 90 s.

That alone did not cure the run, whose network had 2 ms of jitter. Two new chunks changed places, we took the second for a retransmission, and we showed the gap blocks again after 86 ms,
before the peer's timer had fired. On a busy association the same mistake could put off the withdrawal for ever. So only a chunk that is older than the watch now counts as a retransmission.
A peer that discards our SACKs may resend only a newer one, which kept the gap blocks hidden from the probation for good (`rollback`, 1 seed in 5,000). So newer chunks [grow old too](bug-probation-leaves-a-hole.md).

**What is left.** The one association of those 18 that we traced had forgotten its *last* chunks. We cannot see a hole
that nothing follows, but [a COOKIE ACK now cures it unseen](bug-peer-never-resends.md).

## A wait that only looked like one: late answers to heartbeats

`wide-area` failed about one run in four. An inbound message waited 2.1 to 3.0 s, always just after a primary that had been paused for 4 s came back.
**We guessed, wrongly,** that this was a forgotten hole and that a timeout of 2 s was too long. But the gap blocks were never withdrawn in the two captures that we read. They showed this:

1. The peers' heartbeats had waited in the paused machine's socket. Once it followed the new primary it answered them, some 2,700 in 90 ms.
2. A peer takes the time in the answer for a round trip: 2.7 s in seed 42432. The answer also brings it back to that path.
3. On a timeout usrsctp resends only chunks that are older than SRTT + 4 RTTVAR, and RTO.max does not cap that sum. One such sample raises it to 3.0 s.
4. A chunk that was then lost on that path was resent after 2.09 s, two good samples later. In seed 42401, with none, it took 2.99 s.

| option | |
| --- | --- |
| A shorter timeout with a hole | Not built. The peer's timer was not what was missing, and it would pass over the same chunk again |
| Judge each heartbeat by the kernel's time of arrival | Not built. It costs every packet something, and is wrong when the whole virtual machine was paused |
| **A follower that wakes from a pause of over 0.5 s ignores heartbeats for 0.5 s** | To the peers the pause is only that much longer. Reading the backlog took 0.15 s. DATA was still relayed, [at first](bug-pause-spoils-round-trips.md) |

In the capture of seed 42401 afterwards, the first answer left 0.5 s after the pause, and there was no burst.

**Measured,** on six virtual machines of 8 cores: 46 runs, of which 44 had new seeds. None lost a message, and 39 passed. The 7 that failed did so in another way, on two machines whose
cores the drill kept 88 to 92% busy. In each a busy association fell behind, by 2.1 to 18.6 s. In the worst the median delay was five times the usual, and the backlog never cleared.

**A cure for that, which failed.** In two captures we resent about 5% of the busiest association's chunks, where the network loses 0.05%. So reordering keeps halving its congestion window. We built the undoing of
RFC 3708, which gives the window back when the peer reports every resent chunk as a duplicate (commit b40392c). On three machines that had room, the worst outbound wait was 0.7 to 1.5 s in 18 runs, against 0.7 to 2.0 s in 22.
But 8 of its 34 runs failed, on the same two machines and by up to 27 s, and all 8 failed inbound, where the window is the peer's. The runs were not interleaved, and the machines' speed drifted. That is too little for a departure from RFC 9260, so we took it out.

## Messages behind a hole when the association fails

An earlier such run also lost 489 SACKed messages, while 1,808 associations failed. We had treated an abort as other stacks
do: drop what cannot be delivered in sequence, and say so. But the first promise covers gap blocks, and excuses only the loss
of every copy. So complete messages are now delivered before the `Down`, each stream in order but with the hole skipped, and
the `Down` says that something is missing. The simulator had shared that reading and excused them; it no longer does. The
price is that an application sees the skip just before it is told of it.
