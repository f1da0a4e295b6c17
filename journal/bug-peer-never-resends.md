# An association carried nothing inbound for 40 s, and nobody was told

Review: new, found by `make promises`. Status: open.

**How it showed.** In one run of `plain`, three associations carried nothing inbound for the last 31 to 40 s, so 9,287 messages never arrived. None had been SACKed. The hypervisor took 26 s of processor time
in that run of 58 s. A later run of the same seed passed ([the verdict](../docs/results/promises/b9139b4.md)).

**Cause.** It is not known. In the two associations that were traced, usrsctp never resent its last chunks, although heartbeats were answered. That would fit [a forgotten hole](forgotten-holes.md).

**A fix** has not been tried.

**Test,** expected to fail only by chance, and so not run by `make test`: `test_promises_are_kept[plain-72302]`.
