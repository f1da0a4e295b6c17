# Two wrong conclusions from peers that come and go

**Found by** runs of thousands of seeds of the simulator.

| class | what happened | the rule that was missing | test |
| --- | --- | --- | --- |
| `cuts` | A peer came back at the standby's address while the primary could not send. The primary took the standby's earlier silence for a cut and its own for a firewall, and adopted the only address that worked. | A peer that has been heard at an address cancels the silence from before that. | `Wall.IsNoReasonForAMutePrimary*` |
| `churn` | A machine missed one peer, and was blamed for all, since the other was away. At its trial that other answered, just as the first had no association, and the pair said "protected". | A machine that was cut off stays untested until each peer that answers its mate has answered it. | `MachineThatWasCutOff.*` |

The primary still took that address if the peer was then silent for 100 ms. But a peer that comes to the standby after the standby has lost the primary from the segment shows whose loss that is. The primary now relies on its mate's silence only for peers that were there before: `Wall.MutePrimaryLeavesTheAddress*`.
