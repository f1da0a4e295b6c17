# Connections to etcd left from a service address

**Found by** the outside test of networks and the verdict (reports-5). With IPv6, shadowing, and the management addresses on the peers' interface, the pair never regained etcd after its restart.

**Cause.** Linux chose a service address as the source of new connections, and the answers to that address bear the shared multicast MAC. With adoption, such a connection would break whenever the address moves.

**Fix.** IPv6 service addresses are added as deprecated, which covers every program on the host. The gateway names its source in each packet. In IPv4 a service address that is added after a permanent one of its subnet is secondary, and so is never chosen.

We did not bind the arbiter's clients to `management`, since the arbiter may be reached by another network.

**Test.** `RulesTest.HostsOwnConnectionsDoNotUseAServiceAddress`.
