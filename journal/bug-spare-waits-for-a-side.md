# A spare waits without end for a side that is in use

Found by a sweep of fresh seeds: `hitless-sim --class spares --seed 2704227911`. Status: mended. It was never shown on the real programs.

**How it showed.** A spare takes an offer from a restored arbiter, logs `side_in_use`, and stays joining though the pair is whole again. `spares --shards --seed 2704180284` has the same end.

**Cause.** The machine was displaced, and had heard the primary once while the arbiter was reset. That counted as its agreement to a restoration in that store, after which a node believes no other.
The arbiter was then reset again, and the primary restored its record in the third store. A mate learns that from the next heartbeat, but a displaced machine has no addresses at which to hear one.

**Fix.** A displaced machine is bound to no store. The binding keeps a node from acting on a former record, and this one has no say in any.

**Test.** `Pair.DisplacedNodeFindsARecordThatWasRestoredUnheardInAThirdStore`.
