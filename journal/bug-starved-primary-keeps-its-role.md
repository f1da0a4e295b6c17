# A flaw of a starved primary's own kept the role in place

**Found by** the simulator's class `storms`, in one run of 400.

**How it showed.** Other programs filled the primary's cores, the standby's were free, and the primary did not hand over.

**Cause.** The hand-over demanded a protected pair. But once messages have waited for seconds the pair has the flaw `link-rate`, so a primary that was starved in a storm could never hand over.

**Fix.** Only what the standby would lack counts. It costs nothing.

**Tests.** `StarvedPrimary.*`.
