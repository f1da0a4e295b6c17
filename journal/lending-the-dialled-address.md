# Lending the dialled address

**Decision.** A machine that a peer ignores borrows its mate's address for a moment, and must be answered there directly. Until then the pair is not protected.

## The problem

A peer that takes only A's address sends B nothing. B probed it from A's address, and A passed the answers on. That tested B's way out and its port, but not a filter on B that drops what that one peer sends.
The pair said "protected", and a crash of A ended the association. We had called that a limit, and [the second challenge](limits-challenged.md) refuted it.

| option | |
| --- | --- |
| Say "unprotected" behind every such peer | That is every peer behind a NAT, on a sound pair. |
| A passes the answer on under the peer's source address | It tests B's own filter, but none between the router and B. A check of source addresses drops it, and a sound pair is then unprotected. |
| The two machines swap their addresses | It moves both, for at least 0.3 s each way. |
| B announces A's address unasked | If B dies before A hears of that, the address stays lost until A's next announcement, up to 10 s later. |
| **B asks, A agrees, and both hold the address** | Packets reach the primary wherever they land. A announces the address again when B stops asking or falls silent. |

## What it costs

A trial that passes takes one or two rounds of probes, and `SoundPairLendsTheAddressBriefly*` holds it under 150 ms. A stateful firewall on the borrower may drop the packets of that moment.
It is made when such a peer is found, for `hitless status`, `doctor` and `drain`, and every two minutes. One a minute would be six moves in three minutes, which an EVPN fabric takes for a duplicate address.

A trial that fails lasts 0.4 s, and can cost that peer a timeout. It is repeated after 3.5 s, like that of a [held-down standby](hold-down.md), so that a mended pair is protected within 5 s.

Where a hook moves the addresses there is no trial: see [the limit](limits.md#a-filter-hides-behind-an-address-that-a-hook-moves).

## What went wrong

Behind a narrow path, 15 of 35 first trials failed on a sound pair. The sample that tells of a wall was also noted as a full-size answer, so the trial demanded one. The unit test had looked only after 3 s.

## The holder can be the one at fault

If the machine that has the dialled address drops that peer's packets, neither machine is answered, and the peer passed for dead. The other machine now makes one trial whenever such a peer falls silent.
One answer may be the peer's return. Two, with three more of the holder's failures between, blame the holder, and the usual rules then take its address away.
That took up to 2.5 s, which [a carrier's timers did not bear](bug-one-address-peer-gives-up.md).
