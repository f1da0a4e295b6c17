# A former primary's probes took one peer for another

Review: new, found by the simulator (`medley`, seed 770002152 at e0dc1429). Status: mended.

**How it showed.** A standby sent a probe to one peer's address and another peer's port. It would have judged its way to the first peer by the second one's association.

**Cause.** As primary it had given an association an id, which was never replicated and so never revealed. Its successor gave that id to another peer, and `RouteMonitor` still remembered it.

**Fix.** A remembered id counts only while its association has the same peer. It costs nothing.

**Test.** `sim.tells_apart_two_peers_of_one_id`. It is that seed, so a change to the product can give it another run. An attempt to script the case with two nodes did not reach it.
