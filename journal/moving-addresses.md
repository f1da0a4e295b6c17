# Moving and sharing addresses

**Decision.** A survivor adopts an address over netlink, and announces it, from a thread of its own. To give one back it stops claiming it
at once, but goes on receiving for half a second. For shadowing, peers learn one multicast MAC that reaches both machines.

Sites without a shared segment came later, in [routed-sites](routed-sites.md).

All figures are from `tests/kernel/measurements.cc`: namespaces on one Linux bridge, on a busy machine.

## Adoption

From `HoldAddresses` to the first packet of the peer's arriving at the new holder, over 20 moves: median 0.22 ms
(worst 8.7 ms) over IPv4, 0.32 ms (worst 3.1 ms) over IPv6. The address is added over netlink and announced from a
packet socket by a thread of their own, since netlink can wait for a lock that the whole machine shares.

Giving an address back is the harder direction. Removing it at once drops what peers send until they hear the next
holder's announcement, and each such packet costs its association a whole RTO. So giving up has two steps: the fence
stops every claim at once, and the address stays for half a second more to receive. In the test, 100 packets sent across
a hand-back all arrive.

## A survivor that does not know its peers' MACs

A standby may never have sent to a peer. If its first ARP request is lost (or was stopped by its own fence), Linux waits
a second, and meanwhile keeps about 200 KB for that neighbour. With 2,000 packets to one next hop and the first request
dropped:

| neighbour settings | packets that arrive | after |
| --- | --- | --- |
| Linux's own | 166 | 1,022 ms |
| ask every 40 ms, queue 4 MiB | 2,000 | 48 ms |

IPv6 gives the same. The daemon sets these for its interface. Keeping the standby's cache warm with the peers'
addresses was the alternative. It was not built: it needs a feed of peers from the core, and does nothing for a cache that
has been flushed.

## Shadowing

Peers must learn a multicast MAC for both addresses. Announcing it is not enough, because the kernel's own ARP replies
and requests would name the real one again at any time. Three ways to prevent that:

| option | verdict |
| --- | --- |
| Drop the kernel's ARP, and answer in the daemon | Not built. The kernel still has to *ask* for its peers, and its requests teach them the real MAC. |
| Rewrite ARP with an nftables rule, and neighbour discovery in BPF | Built first (263159a), so that IPv4 shadowing would work without BPF. That guess was wrong: in a user namespace the kernel refuses the rule too (`EPERM`). |
| Rewrite both in the fence's filter | Chosen: one mechanism. Without BPF a daemon that is asked to shadow refuses to start. |

A pleasant consequence: under shadowing a stale machine cannot draw traffic away even in principle, since it names the
same MAC as its mate.

**Cost.** Nothing measurable outbound. Inbound, the whole path from the peer's `sendmsg` to the gateways' sockets went
from 8.3 to 16.2 µs a packet over IPv4, and from 10.0 to 13.2 µs over IPv6: the bridge copies each frame, and a
second host takes it in. The standby thus bears the same receiving load as the primary, and so does every other port
that the switch floods.

## Probing the segment

The probe for the mate must not itself be a claim, so over IPv4 it is RFC 5227's, from 0.0.0.0. Its IPv6 twin, a
solicitation from `::`, is answered to all nodes and looks like a duplicate address; ours comes from a link-local address
instead. A socket filter lets only claims of the mate's address wake the daemon, which matters when hundreds of pairs
share a segment.
