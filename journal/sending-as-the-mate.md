# When a busy primary may send from its mate's address

**Decision.** A heavy load's packets [leave from the primary](takeover-at-the-peak.md#the-tail-chunk-by-chunk), even if their source is the mate's address. That now takes evidence that the primary reaches their peer.
The destination must once have answered an address of the primary's, and no probe may say otherwise. Any other packet leaves by the machine that has its address, as under a light load.

**The problem.** `hitless-sim --shards` stalled a peer for 3.8 s in `--class single --seed 3400008919`, and for 3.6 s in `--class churn --seed 3400001783`. One fault had cut the primary off from some peers.
We had blamed a verdict that comes too late. The traces showed that it never comes. Both associations were opened *during* the fault, through the standby. A peer that has only ever answered one machine may be behind a wall, so no check fails by it.

| option | outcome |
| --- | --- |
| Send every list through the mate. | 1,009 ms, but a peak waits 400 to 850 ms after each rejoin. |
| Heed an untested check too. | Nothing: it comes after 2.2 s. |
| Keep repeats, and the SACKs that answer them, out of the lists. | Not built. Each new message would cost a timeout, and the peer's would double each time. |
| After a loss, go through the mate until our own path answers. | Not built. It needs a timer and a heartbeat, and a rejoin that makes many peers repeat themselves would put the whole peak on the link. |
| **Ask the association whether its peer has ever answered this machine.** | The two seeds pass; the worst stall of the second is 221 ms. |

The store has that fact already, as `PeerAddress::reached_from`. So it outlasts a takeover, and the associations of a peak all have it when the mate returns. The engine marks the packet, and a shard keeps the marked ones in a list of their own.
An association that names no address of the primary's is not marked. The peers that take only one address are, so their packets cross the link as they did in 2.0.1, until it is the limit.

`Egress::MissesPeers` has gone for `Verdict::ReachesAllPeers`, which also heeds light loss.

**Tests.** `SourceOfData.UnderAHeavyLoadIsTheMateIfThePrimaryHasNeverBeenAnswered`, and the two seeds. With `--shards`, 410 fresh seeds of `single`, `churn`, `ports`, `walls` and `verdicts` passed.

## A floating address on a bad port

We also ran `--floating` with `ports` and `churn`, which nobody had. Four and three seeds of twenty fail, with or without this change and without shards.
The standby's probes are answered to the floating address, so they pass the primary's port too, and the loss is held against neither machine. The primary keeps its role, and in one seed a message waited 7.3 s. That is listed as a known issue.
