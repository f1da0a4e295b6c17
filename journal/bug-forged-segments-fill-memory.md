# Forged datagrams of the log could fill 512 MiB

Review: B28. Found by an outside review. Status: mended.

**How it showed.** By reading. Someone who sees the link's token could have a node hold 8,192 segments of 64 KiB behind a gap.

**Cause.** The receiver limited their number, but not their size.

**Fix.** It holds none that is larger than a sender ever makes. That leaves 70 MiB, which a mate with jumbo frames could also cause.

**Test.** `Receiver.HoldsNoSegmentLargerThanAnySenderMakes`.

**Cost.** None.
