# A lone primary could not redial a peer that had missed its ABORT

Review: B8 (caused by its fix). Status: partly mended.

**How it showed.** A lone primary without its arbiter lost the way to a peer, and gave the association up. The peer, with default timers, kept it.
When the way was mended, neither Linux's SCTP nor usrsctp was dialled within 45 s. Release c223497 took 1 s, by restarting the association.

**Cause.** [Such a primary](bug-waking-primary-dials.md) dials only a peer that has no association. It discarded the old association's packets while it dialled,
and otherwise its ABORT waited at the barrier, which needs the standby or the arbiter. So the peer had to time out.

**Fix.** A packet that matches the tombstone of an association that we ended is answered with an ABORT, through the gate alone, as the first ABORT was. No later lineage has that tag.

**Test.** `PeerWithOurOldAssociation.IsToldOfItsEndWithoutTheBarrierAndNoOtherIs`. **Cost.** None.

**What remains.** The dial waits for the peer's next packet: about 30 s for an idle one with default timers. One that sends no heartbeats, or whose association a WAL has forgotten,
may wait until the standby or the arbiter is back. To repeat the ABORT unasked needs the peer's tag in the tombstone, which is a change of format, and was not tried.
Expected to fail: `PeerWithOurOldAssociation.KnownBugIsDialledThoughItSendsNothing`.

Attacked: held. In 600 random histories of resets, cuts, pauses and crashes on two nodes in lockstep, no association lived on after an ABORT. That a later lineage has another tag was only read.
