# DATA keeps the address of the handshake

With adoption or shadowing, an association's DATA now leaves from the side of its handshake, whichever machine is the primary, until that path has had two timeouts in a row.
A listener, dial or permit may also have only one machine's address, which the other adopts. Both reuse what was there: the way through the mate, and the test of a peer that takes only one address.

**Problem.** A primary sent DATA from its own address, and from its mate's after one timeout. Open5GS finds its neighbour by the source address of each message, and asserts if it knows none. So a switchover, a takeover or one lost packet crashed it.

| option | why, or why not |
| --- | --- |
| **Rank the handshake's side first, and send through the mate while that has the address** | Chosen. A path is still one physical way, so a stateful firewall on either machine sees both directions, and the mate still covers a primary that has lost a peer. |
| Always send from the primary, with the mate's address as the source | Not built. It spares the link, but a failed primary's port would then take both paths with it until the verdict, and the standby's connection tracking would see only one direction. |
| Swap the addresses with the roles | Not built, and the best in the end: the dialled address would always be the primary's, and nothing would cross the link. But `Side` names both a machine and its addresses in about a hundred places, and in the record. |
| Only for peers without ASCONF | Not built. Open5GS has the habit whatever its kernel offers. |

The second option is the fallback. A packet that the mate cannot take, as just after a switchover or when the link is full, used to get our own address as its source. Now it keeps the mate's. The probes already needed that of the site.
At first that was all, and on a link of 8 Mbit/s the DATA took the log's room and stalled for 3.1 s (`--class surges --shards --seed 40`). So the link is also spared for 10 s after it has been the limit.

**The cost.** After a switchover or a rejoin, the DATA of the older associations crosses the link, and the peers' SACKs come back over it. A peer that obeys Set-Primary then writes to one address and is written to from the other, so neither end can bundle a SACK with DATA.
A primary that loses its way to one peer turns to the mate's after the second timeout, and not the first. In the simulator's `ports` the worst stall rose from 623 to 952 ms, and in `verdicts` from 1,017 to 1,539 ms.

At the rated load on eight busy cores, a switchover stalled for 211 and 606 ms in two runs, against 297 ms in one of 2.0.1. A power cut of the standby 10 s later stalled for 769 and 772 ms, against 902 ms.
Its outbound messages waited 183 and 522 ms at worst in the whole run, against 206 ms: DATA that dies with the standby now waits for our timeout. To resend it when the mate leaves, as `InvitationSweep` does with SACKs, would mend that. At ten pairs' load the link cannot bear it, so [a heavy load leaves from the primary](takeover-at-the-peak.md#the-tail-chunk-by-chunk).

## The floating address

An association that names only one side is a `Wall` that needs no test, so the trial of the way in is what makes it protected.

`hitless-sim --floating --class cuts --seed 60` found one hole. The primary lost the peers, the link and the management network at once. The answers to the standby's probes come through the primary, so the standby had no witness, and lost the race.
It now also asks statelessly from its own address, and 512 seeds pass. A network that drops those too is left with the known issue of a firewall that stops the probes.

**Tests.** `SourceOfData.*`, `FloatingAddress.*`, `tests/operations/test_one_address.py` with a paused primary that wakes, and `sim.serves_one_floating_address`.
