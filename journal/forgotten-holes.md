# A peer that forgets to fill a hole

**Decision.** When a peer has not filled a hole for 2 s, we leave the gap blocks out of a SACK, which makes it send again. We keep the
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
runs. It takes a round-trip estimate above RTO.max, so overload; a failover alone does not do it.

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

**What is left.** The one association of those 18 that we traced had forgotten its *last* chunks. We cannot see a hole
that nothing follows. The peer's next message reveals it; in the drill there was none.

## Messages behind a hole when the association fails

An earlier such run also lost 489 SACKed messages, while 1,808 associations failed. We had treated an abort as other stacks
do: drop what cannot be delivered in sequence, and say so. But the first promise covers gap blocks, and excuses only the loss
of every copy. So complete messages are now delivered before the `Down`, each stream in order but with the hole skipped, and
the `Down` says that something is missing. The simulator had shared that reading and excused them; it no longer does. The
price is that an application sees the skip just before it is told of it.
