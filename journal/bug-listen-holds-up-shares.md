# Listen kept a stopped worker's share from being served

Review: new. Found by the outside test of the libraries. Status: mended.

**How it showed.** Workers repeated `Listen` after each `Resumed`, as the guide says, and left a stuck peer's events unconsumed. In a rolling restart, a stopped worker's associations got no answer for good. Version 1.0.0 served them.

**Cause.** A worker yields only once it has consumed the possible causes of its requests outside commits, and every order counted as one.

**Fix.** Only `Connect` counts. To repeat any other order changes nothing.

**Tests.** `Workers.OrderThatMayBeRepeatedHoldsUpNoChangeOfShares`.

**Cost.** None.
