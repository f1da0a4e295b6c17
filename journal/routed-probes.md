# Probes on a routed site

**Decision.** A packet for the mate is handed to the router, with IP headers of our own. An answer that a router sends to the other machine counts when that machine relays it.
A diversion that lasts is the flaw `primary-own-route`, which moves no role.

## A sound pair was never protected if every peer took only one address

The machine that such a peer ignores probes it from the mate's address, and the mate passes the answer on over the peers' network, which tests the port.
On a routed site each kernel has both addresses, so it delivered those packets locally. For the same reason the port check never ran there, and a pair without associations said "protected" with a closed port.

| option | |
| --- | --- |
| Only count the answers that come over the link | A closed port then hides until the dialled address is next lent, and for ever while there is no association. |
| Send to the mate's uplink address | Those addresses are often not routed, and a filter on the service address would pass for sound. |
| Send from our uplink address | It needs other firewall rules than a segment does, and every peer's HEARTBEAT would have to be examined for being the mate's. |
| **A raw socket whose packets are routed as if to the router** (`host::Uplink`) | The packets are the same as on a segment, and pass the fence and the firewall. IPv4 needs `accept_local` on the uplink, so the kernel no longer drops packets there that forge the host's own address. IPv6 never did. |

The tests are in `test_routed_walls.py`, with bird and a real peer.

## A trial of a route moved the role

While the standby tries its route, the answers to the primary's probes go to the standby. The primary was excused for as long as the standby's pings were answered, and 0.1 s more, but for at most 3 s.
`test_repeated_trials_move_no_role_*` failed twice in full runs, and never alone. Two guesses were added: that the pinging thread had been late, and that the router had paused for longer. Neither was proved.

On virtual time (`RoutedPair.*`), the role moves whenever the excuse ends before the diversion does, whatever the reason. The logs of the two failures were not kept, so which reason it was is not known.
The first guess was wrong by reading: a late thread finds the answer to its last ping waiting. The second only moved the edge, and left the limit of 3 s.

**Our wrong guess** was that a slow router cannot be told from a primary that has lost its network. The standby relays all that it gets, so the primary sees its answers in the first case and not in the second.
And where it sees them, traffic flows, so there is nothing to give way for. Those answers now count while BFD is up, both guesses are gone, and a router that takes 7 s moves no role.

The price is that a primary whose own route a router refuses keeps the role, and serves through the standby. The pair was unprotected after the switchover too.
The short excuse stays, because the primary relays nothing to a standby whose address it tries, and a mate of d15bcc54 knows no other rule.
