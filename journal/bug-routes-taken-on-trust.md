# A routed pair said "protected" though its router refuses its routes, or BFD was not up

Review: W20 and S16 of [the ledger](ledger.md). Status: partly mended.

**How it showed.** Both nodes said "protected" while BFD was not up; an uplink that fails then is given up only by BGP's hold timer, after 3 s.
They said so too with a router that takes from each machine only its own address, so that adoption cannot work.

**Cause.** The gateway's session ends at the local bird, which told it nothing. And BGP does not acknowledge a route.

**Fix.** The file from `hitless bird` has bird send the gateway a route for each router whose BFD is not up. Such a route for one of the pair's own routers is the flaw `standby-bfd` or `primary-bfd`.
Once BFD is up, each machine announces its mate's address with a better MED than the owner's, until the router answers a ping from that address (`RouteTrial`). Until then it has the flaw `standby-route` or `primary-route`.
The answers to the mate's probes are drawn away too. So heartbeats say that a trial is on, and the mate then judges nothing by its probes, unless its own BFD is down.

**Tests.** `test_pair_is_not_protected_*`, `test_bfd_with_the_router_of_another_pair*`, `test_pair_behind_a_slow_router*` and `TrialOfARoute.*`.

**Cost.** A site whose routers have no BFD is never protected, nor with adoption is one whose routers answer no ping, so `drain` needs `--force` there. An earlier `bird.conf` tells nothing, and must be written again.
During a trial the standby draws the primary's traffic, and relays it. If it dies just then, that traffic waits for the router: 1.0 s behind one that takes 0.9 s.
While trials fail, the mate's probes count for only 7 s in 10, so a cut that BFD misses may be found 3 s late. A primary of c223497 is not told, and may give way needlessly behind a slow router. There are two more MEDs, and one more byte in a heartbeat.

**Still open.** The trial is made when a gateway starts and when BFD comes up. A filter that is changed later goes unnoticed until then: `test_pair_is_not_protected_once_the_router_begins*`.
Nothing but a trial shows it. Left to try is a repeat every few minutes, which would only shorten the wrong answer, and divert live traffic each time.

**Failed attempt.** The first trial set off [another bug](bug-probe-shows-a-new-tag.md), in 2 of 39 runs of the drill `routed`, and was held back until that was mended.

Attacked: behind a router that takes 0.3 s, a standby's restart moved the role; behind one that takes the route and drops the ping, the role moved every 5 s; and one slower than 1 s never passed. All three are mended. A cut that began in a trial moved the role within 0.4 s of its end. A pause of either machine in a trial lost nothing, and stalled for at most 0.7 s. The verdict on BFD held with two networks, an IPv6 router and, once mended, a spare for several pairs.
