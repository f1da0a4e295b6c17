# Without adoption, a peer with factory timers waits for longer than 3 s

Review: the rest of B67, shown by `make promises`. Found by an outside review. Status: open.

**How it showed.** In `factory-timers`, with plain multihoming, the primary lost power for 8 s. Inbound messages waited 15.5 s, and none was lost. The documents admit it, but the brief's 3 s do not.

**Cause.** The peer sends new DATA to the dead address until its own timeouts have made that inactive.

**A fix** has not been tried. [No chunk can move such a peer](bug-init-chose-plain-multihoming.md), so it takes a network that lets the address move.

**Test,** expected to fail, and not run by `make test`: `test_promises_are_kept[factory-timers-81407]`.
