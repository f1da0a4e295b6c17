# Each machine tries the address that it would adopt

A machine now borrows its mate's address for a moment, and probes every peer from it. It does so when it first has a peer, every ten minutes, and for `doctor` and `drain`. A peer that answers its own address and not the borrowed one fails the check `adoption`.

## The problem

Each machine probed only from its own address. With a routing rule or a firewall for that address alone, the pair said "protected" and `doctor` found nothing. A crash then stalled a peer with RFC 9260's timers for up to 60 s.

| option | why, or why not |
| --- | --- |
| Read the host's rules, and compare the two addresses | Routes can be asked for. Nothing can evaluate a firewall, an IPsec policy or a switch's port but a packet. |
| Only send from the mate's address, and let the mate pass the answers on | It moves nothing, but tests only the way out. It misses the firewall. |
| Inject a packet into the standby's own stack | It needs the address on the host and a redirect in the kernel, the simulator cannot run it, and it misses the network. |
| **Borrow the address, as the test of a peer that takes one address already did** | Chosen. It takes the real way, and the lender keeps the address, so a sound site loses no packet. |

The first three were judged by reading, and not built.

## How often

Each trial moves the address twice, and an EVPN fabric counts five moves in three minutes as a duplicate. The test of the way in runs every two minutes, but only where a peer takes one address. This one runs on every site, so it waits ten minutes, and `status` does not repeat it.

A trial for each new peer would be one a second on a radio network. But a routing rule can strike one peer and spare another, so a pass for the first must not stand for the second. A new peer therefore gets the second option, as a dry run, and only its failure calls for a trial.

A trial that fails drops the packets for that address for about 0.4 s. So trials that nobody has asked for come after 3.5 s, and twice as late each time.

## Loss is no failure

A way first failed if its own address had three answers and the mate's none. With the peers' host overloaded at 30,000 messages/s, one trial in eight then failed on a sound site. It now takes twenty answers, which equal loss gives once in a million times. A trial that gets some, but fewer, leaves the check untested.

## What is left

- A hook's move may take seconds, so nothing is tried where one moves the addresses. Such a pair has the caveat `adoption-untested` while it has peers.
- A firewall that drops only a new peer's packets to the mate's address shows at the next trial. [A peer that relies on adoption calls for one](bug-new-peer-is-not-tried.md).
- No trial is made beside a mate of 2.0.1. That version takes a failure of a check that it does not know as a reason to refuse a switchover, which would stop an upgrade half-way.

**Tests.** `MatesAddress.*`, and `tests/operations/test_adopted_address.py` on real hosts, with adoption and with shadowing.

## A trial that is broken off

A command waited for its trial only until that had ended or been broken off. A pause of some tens of milliseconds lets the loan of the address lapse, so `drain` then went ahead
into a machine that could not adopt: once in 48 runs on overloaded cores. The request now stays open until a trial has run to its end, for up to 3 s, and 48 more such runs passed.
