# A routed pair said "protected" though its router refuses its routes, or BFD was not up

Review: W20 and S16 of [the ledger](ledger.md). Status: mended.

**How it showed.** Both nodes said "protected" while BFD was not up; an uplink that fails then is given up only by BGP's hold timer, after 3 s.
They said so too with a router that takes from each machine only its own address, so that adoption cannot work.

**Cause.** The gateway's session ends at the local bird, which told it nothing. And BGP does not acknowledge a route.

**Fix.** The file from `hitless bird` has bird send the gateway a route for each router whose BFD is not up. Such a route for one of the pair's own routers is the flaw `standby-bfd` or `primary-bfd`.
Once BFD is up, each machine announces its mate's address with a better MED than the owner's, until the router answers a ping from that address (`RouteTrial`). Until then it has the flaw `standby-route` or `primary-route`.

**Tests.** `test_pair_is_not_protected_*` and `test_bfd_with_the_router_of_another_pair*`.

**Cost.** A site whose routers have no BFD is never protected, nor with adoption is one whose routers answer no ping, so `drain` needs `--force` there. An earlier `bird.conf` tells nothing, and must be written again.
During a trial the standby draws the primary's traffic, and relays it. A router that takes over 60 ms to return it could cause a needless switchover. There are two more MEDs.

**Limit.** The trial is made when a gateway starts and when BFD comes up. A filter that is changed later goes unnoticed until then: to repeat the trial would be to divert live traffic again and again.

**Failed attempt.** The first trial set off [another bug](bug-probe-shows-a-new-tag.md), in 2 of 39 runs of the drill `routed`, and was held back until that was mended.

Attacked: the verdict on BFD held with two networks and an IPv6 router. It had left `test_routes_last_only_*` passing only by a race, which is mended. A spare for several pairs counted the routers of all; each router's route is now made from its address.
