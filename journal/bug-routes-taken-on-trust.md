# A routed pair said "protected" though its router refuses its routes, or BFD was not up

Review: W20 and S16 of [the ledger](ledger.md). Found by an outside review. Status: partly mended.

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

**A filter that is changed later** went unnoticed until a gateway or BFD restarted. Now each machine repeats the trial once a minute while the pair is protected (`bgp.trial_interval_ms`), and the last proof stands for 3 s meanwhile.
The first version of that took the router to give an address back as quickly as it had moved it. Behind one that took 1.9 s longer, a repeat moved the role. So a repeat pings on, and excuses the mate until the answers have stopped, for at most 3 s.
The tests are `test_repeated_trials_*`. Each repeat sends the mate's traffic through this machine, and suspends the mate's probes, for 0.1 s more than the router takes to move the address there and back.
A router that takes over 3 s to give it back can cause a needless switchover, and so can one that is slower to do so at a first trial than it was to move it.

**Still open.** The wrong answer lasts until the next repeat, for up to 63 s: `test_pair_is_not_protected_once_the_router_begins*`.
A router says nothing of a route that it refuses, and a route that is not the best carries no packet. So only a trial shows it, and one without end would take the address from its owner.

The needless switchover is open too: `test_repeated_trial_moves_no_role_*_for_over_3_s`, where the role moves 3.1 s after the trial began. It does so only in most runs, for a reason that was not traced, so that test runs only with `--runxfail`.
To the machine that tries, such a router looks the same as a mate that has lost its route. A longer excuse was not built, since it would leave that mate in charge for over the 3 s that peers may wait.

**Failed attempt.** The first trial set off [another bug](bug-probe-shows-a-new-tag.md), in 2 of 39 runs of the drill `routed`, and was held back until that was mended.

Attacked: behind a router that takes 0.3 s, a standby's restart moved the role; behind one that takes the route and drops the ping, the role moved every 5 s; and one slower than 1 s never passed. All three are mended. A cut that began in a trial moved the role within 0.4 s of its end. A pause of either machine in a trial lost nothing, and stalled for at most 0.7 s. The verdict on BFD held with two networks, an IPv6 router and, once mended, a spare for several pairs.
The repeats were attacked at 3,000 messages a second, one a second, and also with lost pings that made them last: 54 kills, power cuts, pauses, cuts and switchovers, and 14 pauses of one gateway as a trial began, lost nothing and stalled for at most 1.4 s. Without a fault no role moved, at that interval or the default.

**How it ended.** The proof of a route has an age, which the status shows, and `drain` has the trial repeated ([one verdict](one-verdict.md)). The needless switchover behind a slow router [is mended](routed-probes.md).

**A trial every second was tried as the default,** behind bird. The metrics' verdict showed a refusal after 3.2 s. But a sound pair then changed the router's table 36 times in 10 s, where it made no change before.
Each change moves live traffic through the other machine, and a router that damps flapping routes (RFC 2439) would withdraw both addresses. So the minute stays.
