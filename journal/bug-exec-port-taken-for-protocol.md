# A peer's port was taken for a protocol

Review: B45. Found by an outside review. Status: mended.

**How it showed.** A Diameter peer that had drawn port 38412 got 20 answers to 10 requests, or was aborted.

**Cause.** Either port named the protocol, and each Diameter message reads as an unanswered NGAP update.

**Fix.** Without a payload protocol, only an opening request of the stated length names one.

**Tests.** `Recognition.APortAloneIsNoEvidence`, `test_a_peers_port_does_not_make_its_messages_an_opening_exchange`. **Cost.** None.

Attacked: it held. Diameter with no payload protocol, from ports 38412 and 2905, had its opening replayed and none of 300 requests repeated. The changed unit test drops just the rule that was the bug.
