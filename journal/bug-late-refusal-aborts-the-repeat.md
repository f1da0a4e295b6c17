# A late refusal of an INIT ends the association that its repeat has opened

Review: new, found by `make promises`. Status: open.

**How it shows.** As memory came free, one INIT was refused, and its repeat was accepted 12 ms later. The refusal's ABORT left 30 ms after the COOKIE ACK, and ended the new association, which had carried nothing.
It was seen once, on a host that was held up at times.

**Cause.** Both INITs have the same tag, so the peer believes that ABORT. Why it left so late was not traced.

**Left to try.** Trace it, and drop a refusal that still waits when its INIT's repeat is accepted.

**Test.** `test_promises_are_kept[little-memory-192402]`, by chance. It showed in a variant of that run, `little-memory-one-takeover` of [this check](../docs/results/promises/bf8a1cc.md).
