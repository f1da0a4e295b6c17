# A worker without proof can void another's proof of an old WAL

Review: new, brought by [the fix of B18](bug-one-application-ends-the-lineage.md). Status: open.

**How it shows.** A gateway of several applications resumes from an old WAL. A worker with the library of 1.0.0 attaches first, and then one that has a proof. The lineage does not end.
Both workers are told that messages may be missing, and their associations end. By reading, other applications hear only `WalResumed`.

**Cause.** The first worker's word begins a generation. That clears the seats, against whose counts the second one's proof is judged.

**A fix** would keep the counts of the cleared seats. It was not tried. The new generation stays, because without it the first worker lost messages and was told nothing.

**Test,** expected to fail: `Workers.KnownBugOneWithoutProofDoesNotVoidAnothersProof`.
