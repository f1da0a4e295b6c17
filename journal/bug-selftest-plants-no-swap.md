# The rig's self-test could plant a swap that was no error

Review: new, found by `make promises`. Status: mended.

**How it showed.** `selftest` 195101 failed, since it missed its planted `out_reordered`. The gateway had no part in it.

**Cause.** The swap fell on the next send, and 2% of those are unordered. The inbound swap had that flaw too, and another: it held a message back for the next one
of its stream, and if none came it had planted a loss. That failed the same seed's rerun.

**Fix.** Both swaps wait for an ordered message. The inbound one takes its other half from those that are logged already. The checker is unchanged, and so are the 17 errors that it must find.

**Test.** `selftest` passes with seed 195101, and with `--set unordered=0.9`, where most messages are unfit for a swap. A first version looked back over only 100 records, and in that run missed its swap.

**Cost.** None.
