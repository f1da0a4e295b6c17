# A worker without proof voided another's proof of an old WAL

Review: new, brought by [the fix of B18](bug-one-application-ends-the-lineage.md). Found by a tester, in attacking that fix. Status: mended.

**How it showed.** A gateway of several applications resumed from an old WAL. A worker with the library of 1.0.0 attached first, and then one that had a proof. The lineage did not end.

**Cause.** The first worker's word begins a generation. That cleared the seats, against whose counts the second one's proof is judged. A new worker did the same.

**Fix.** The mailbox keeps its former seats, in every copy. A proof is judged by the seat that has its worker, its instance and its generation.

**Test.** `Workers.OneWithoutProofDoesNotVoidAnothersProof`, `Workers.ProofOutlastsANewGenerationAndATakeover`, `Vouchers.Of*Seat*`.

**Cost.** A field appended to `Position`, with the last 512 seats. A worker whose seat is older, or was cleared on a machine with the version before, may be deposed without being believed. Its sends then come back.

Attacked: the first fix kept the seats in the server, so a takeover voided the proof. It also found a seat by the instance's name alone, which a liar chooses: with two seats under one name, any application could end the lineage. Both are mended.
Then 3,000 random bids over 30 takeovers proved nothing falsely, and the seats stayed at 512 (`Vouchers.OfASoundCopy*`). Mixed versions were only read: a copy that lacks former seats believes fewer proofs, never more.
