# One association vouched for its whole peer

**Found by** the outside test of networks and the verdict.

| find | how it showed |
| --- | --- |
| reports-1 | The standby's firewall lacked one listener's port. The pair said "protected", and a crash stalled that association for over a minute. |
| reports-2 | One peer used two floating addresses, one of each machine. The pair was never protected, and its primary kept its role with a cut port. |
| reports-7 | Two peers behind one NAT dialled different addresses, and both machines failed `adoption` for good. |

**Cause.** `PeerTable` had one entry for each host, and any of its associations proved it.

**Fix.** An entry is now a host and an `sctp::Service`: the listening port, the transport, and the side on which the association floats. Everything that was done for a peer is done for each entry, so no rule had to change. Two things were added:

- A service that no trial has tested calls for one. A dry run tests only the way out, and the port that is closed for the mate's address would have stayed unseen for ten minutes.
- A trial asks from each address on an association that has been answered at that address. That mends reports-7.

We did not put the dialled address into the key, which would have mended reports-7 too. A multihomed peer that redials the other address would then leave its evidence behind.
We also left the `port` check as it was. A closed port with no association stalls nobody, and its first association has its own entry.

**Cost.** A peer gets a round of probes a second for each service that it uses. Samples are compared by their keys, so beside a mate of 3.0.0 the key is the host alone, as before.

**Tests.** `SecondPort.*`, `PeerOnTwoFloatingAddresses.*` and `PeersBehindOneNat.*`.
