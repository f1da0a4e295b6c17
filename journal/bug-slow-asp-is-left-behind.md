# An ASP that was behind was missing at the new STP

Found by the outside test of the connectors: connectors-6, pools-2.

**How it showed.** One ASP was 3 MB behind at a forced drain, and all 300 DATA for it were discarded.

**Cause.** A peer moved only once its old leg's messages had all gone to it.

**Fix.** While a peer moves, what it has no room for is parked in the table.

We first did so at any format level. An outside test then lost 989 of 3,000 to a successor of 3.0.0, which knows no such entries. So nothing is parked until both machines are upgraded.

**Test.** `Bridges.PeerThatIsBehind*`, `Bridges.NothingIsParked*`.

**Cost.** Such messages are written twice.
