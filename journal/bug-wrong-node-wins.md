# A machine that had lost its mate and its peers could keep the role

Review: E9 of [the ledger](ledger.md). Found by the authors, whose documents admitted it. Status: partly mended.

**How it showed.** The primary lost the link, the management network and its peers, but reached the arbiter by a third way. It won the record, and nobody served until the cut was mended. Nothing was lost, but peers could give up.

| it happened if | fix | test |
| --- | --- | --- |
| the peers were over 50 ms away, so that nobody waited for them | Every wait begins after their round trip, of up to 300 ms. | `CutOffPrimary.LosesToAStandbyWhosePeers*` |
| a firewall stopped the stateless probe from port 9 | If four have gone unanswered, and none was ever answered, it is also sent from the service's port to the peer's port 9. | `Probes.StatelessOneComesFromTheServicePortToo*` |
| only the standby had ever heard of a peer | The node that knows none waits 40 ms. | `CutOffPrimary.ThatKnowsNoPeerLoses*` |

**Cost.** Unless the mate is known to have died, a takeover waits for one round trip to distant peers too.

**Failed attempt.** Having every node that knows no peer wait slowed all takeovers of an empty pair, and told the two apart no better.

**Still open.**
- Neither node has ever heard of a peer. A cut of the primary's port and one of the standby's then give both nodes the same inputs, so no rule can choose rightly in both. No association exists that could suffer. `CutOffPrimary.KnownBugLosesThoughNeitherHasEverHeardOfAPeer`.
- The peers are over 300 ms away, or the firewall has not yet shown itself, or it fixes the ports at both ends. For the first we tried a `kFarthestPeers` of 1 s, with peers 600 ms away. The sound machine then won, but every takeover after a power cut took 608 ms and not 18. That makes the common fault worse for a rare one, and was not kept. The others leave both nodes without an answer, as above.

Attacked: 10,000 new seeds each of `splits` and `cuts`, and the outside check's `apart` and `cuts`, passed. The probe from the service's port [broke promise 3](bug-probe-shows-a-new-tag.md), which is mended.
