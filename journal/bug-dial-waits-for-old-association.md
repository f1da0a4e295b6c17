# A lone primary could not redial a peer that had missed its ABORT

Review: B8 (caused by its fix). Found by a tester, in attacking that fix. Status: mended.

**How it showed.** A lone primary without its arbiter lost the way to a peer, and gave the association up. The peer, with default timers, kept it.
When the way was mended, neither Linux's SCTP nor usrsctp was dialled within 45 s. Release c223497 took 1 s, by restarting the association.

**Cause.** [Such a primary](bug-waking-primary-dials.md) dials only a peer that has no association. It discarded the old association's packets while it dialled,
and otherwise its ABORT waited at the barrier, which needs the standby or the arbiter. So the peer had to time out.

**Fix.** A packet that matches the tombstone of an association that we ended is answered with an ABORT, through the gate alone, as the first ABORT was. No later lineage has that tag.

**Test.** `PeerWithOurOldAssociation.IsToldOfItsEndWithoutTheBarrierAndNoOtherIs`. **Cost.** None.

A silent peer sends no such packet. So while it does not say that it is vacant, the dial repeats that ABORT unasked, with the T bit and our own old tag, which the tombstone has: `PeerWithOurOldAssociation.IsDialledThoughItSendsNothing`.
That costs up to 16 small packets for each retransmission, and shows a peer the tags of associations that we have ended on the same ports.

**What remains.** No tombstone is left of an association that a WAL has forgotten, or 4,096 ends later. That peer is dialled when the standby or the arbiter is back.

Attacked: held. In 600 random histories of faults no association lived on after an ABORT. Real usrsctp heeds the unasked ABORT only with the tag that was ours in that association: `RealUsrsctp.UnaskedAbort*`. That a later lineage has another tag was only read.
