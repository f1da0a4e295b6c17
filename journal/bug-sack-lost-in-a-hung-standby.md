# A SACK that went through a hung standby was never repeated

Review: B71 (its first half). Found by an outside review. Status: mended.

**How it showed.** In one of seven runs with a standby whose packet threads hung, peers aborted their own closes. Their last message had been delivered, and its SACK never reached the wire.

**Cause.** A last SACK was repeated if its path had had a timeout, but not if that path had left with the mate.

**Fix.** When the mate stops serving, a sweep repeats each last SACK that went through it.

**Test.** `Stranded.SackThatWentThroughTheMateIsRepeatedWhenTheMateLeaves`. That the SACK had gone through the standby was inferred from the first run, and that run's fault shows the bug too seldom to prove the fix.

**Cost.** At most one more SACK for each association when the standby leaves. The other half is [open](bug-unconfirmed-survivor.md).
