# A worker without proof voided another's proof of an old WAL

Review: new, brought by [the fix of B18](bug-one-application-ends-the-lineage.md). Status: mended.

**How it showed.** A gateway of several applications resumed from an old WAL. A worker with the library of 1.0.0 attached first, and then one that had a proof. The lineage did not end.

**Cause.** The first worker's word begins a generation. That cleared the seats, against whose counts the second one's proof is judged. A new worker did the same.

**Fix.** The server keeps the seats that a term's first new generation clears, and judges their holders by them.

**Test.** `Workers.OneWithoutProofDoesNotVoidAnothersProof`.

**Cost.** At most 256 seats for each application. They are not replicated, so a takeover between the two workers' arrivals still voids the proof. That worker is then deposed, and its sends come back.
