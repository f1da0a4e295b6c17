# A routed pair said "protected" though its router refuses its routes, or BFD was not up

Review: W20 and S16 of [the ledger](ledger.md). Status: partly mended.

**How it showed.** Both nodes said "protected" while BFD was not up; an uplink that fails then is given up only by BGP's hold timer, after 3 s.
They say so too with a router that takes from each machine only its own address, so that adoption cannot work. Peers wait, and nothing is lost.

**Cause.** The gateway's session ends at the local bird, which told it nothing.

**Fix,** of the first. The file from `hitless bird` has bird send the gateway a route for each router whose BFD is not up. Such a route for one of the pair's own routers is the flaw `standby-bfd` or `primary-bfd`.
Unlike bird's control socket, that needs no further privilege.

**Tests.** `test_pair_is_not_protected_until_bfd_is_up` and `test_bfd_with_the_router_of_another_pair*`.

**Cost.** A site whose routers have no BFD is never protected, so `drain` needs `--force` there. An earlier `bird.conf` tells nothing, and must be written again.

**Still open.** `test_pair_is_not_protected_if_the_router_refuses_each_machine_its_mates_address`. BGP does not acknowledge a route, and a router passes on only its best, which a backup route never is.
So only a trial would show it, in which the standby draws the primary's traffic for a moment.

**What failed.** Such a trial was built. Once BFD was up, each machine announced its mate's address with a better MED than the owner's, until the router answered a ping from that address, which took about 0.1 s.
The test passed, and so did IPv6. But the drill `routed`, whose associations open at that moment, then failed in two runs of 39, and in none of 9 without it. The one that was kept had packets with a new tag from the standby, during the trial.
That was [another bug](bug-probe-shows-a-new-tag.md), since mended, which the trial set off by drawing away the answers to the standby's probes. The trial has not been tried again.

Attacked: the verdict on BFD held with two networks and an IPv6 router. It had left `test_routes_last_only_*` passing only by a race, which is mended. A spare for several pairs counted the routers of all; each router's route is now made from its address.
