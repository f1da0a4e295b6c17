# A rejection that waited in a cut link ends an association

Found by a sweep of fresh seeds: `hitless-sim --class walls --shards --seed 2704017398`. Status: open. No fix was tried, and it has not been shown on the real programs.

**How it showed.** The link from the standby is cut for a second. Meanwhile a peer opens an association, and its NAT rejects the standby's address until the handshake is over. 26 ms after the link is back, the primary ends the association because "the peer does not know it".

**Cause.** By reading, the standby's relay of an ABORT waited in the link, and `Paths::OnRejected` took it for a fresh one. A remedy to try is that a relayed rejection only makes the primary ask its best path.

**Test.** `sim.known_bug_late_rejection` is expected to fail.
