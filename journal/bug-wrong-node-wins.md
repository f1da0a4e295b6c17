# A machine that has lost its mate and its peers can keep the role

Review: E9 of [the ledger](ledger.md). Status: open.

**How it shows.** The primary loses the link, the management network and its peers, but reaches the arbiter by a third way. If the peers are over 50 ms away it wins the record,
and nobody serves until the cut is mended. So it can if it knows no peer, or if a firewall stops its probes from port 9. Nothing is lost, but peers may give up.

**Cause.** A node without a peer's answer waits five `suspect_after_ms`, and does not wait at all for an answer that cannot come in half of that (`Witnesses::Call`).

**A fix** for distant peers would scale that wait, and the others that are ranked against it, by the round trip. It would slow every takeover with such peers, and was not tried.
With no known peer there is nobody to ask.

**Test,** expected to fail: `CutOffPrimary.KnownBugLosesToAStandbyWhosePeersAreFar`. The other two cases have none.
