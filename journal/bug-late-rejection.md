# A rejection that waited in a cut link ends an association

Found by a sweep of fresh seeds: `hitless-sim --class walls --shards --seed 2704017398`. Status: mended. It was never shown on the real programs.

**How it showed.** The link from the standby is cut for a second. Meanwhile a peer opens an association, and its NAT rejects the standby's address until the handshake is over. 26 ms after the link is back, the primary ends the association because "the peer does not know it".

**Cause.** The standby's relay of an ABORT waited in the link, and `Paths::OnRejected` took it for a fresh one. Version 2.0.1 passes the seed once it ignores relayed rejections.

**Fix.** A relayed rejection only makes the primary ask its best path, as one does that an answer may have overtaken. It still ends the association if there is no better path to ask.

**Test.** `NatBeforeTheStandby.RejectionThatHasWaitedInTheLinkIsCheckedOnThePathInUse`.
