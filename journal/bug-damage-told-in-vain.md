# A spool said `damaged` though nothing was lost

The lists of empty copies were replaced: [every whole copy leaves a spool](seal.md).

Found by reading the salvage. Status: mended.

**How it showed.** One machine's WAL was damaged in the middle, and the other's copy had everything. `ReadSpool` still ended with `SpoolDamaged`.

**Cause.** The spool knew that its WAL had lost something, but not where.

**Fix.** A spool's head has the index that its copy had reached. A salvaged one has the index of its last batch, if the WAL's end is known to be intact.
A whole copy of the same branch that has got so far makes up for the loss. `hitless spool list` still calls the salvaged spool itself damaged.

**Tests.** `BadBlockInTheWal.IsToldOnlyIfNoOtherCopyHasGotPastIt`.

**An idle application.** A whole copy makes no spool for an application of which it holds nothing, so that one was still told. Each shelf now remembers how far such a copy had got (`spool::EmptyCopy`), and tells the others.
A damaged spool is offered only once the mate has fetched it, and so has spoken, or after 30 s. The tests are `*IsNotToldToAnIdleApplication*` and `*IsToldToAnIdleApplicationBesideAStaleCopy`.
We did not write an empty spool instead, since every cold start would leave files that nobody releases. So if both gateways restart before the application reads, nothing proves that it has lost nothing, and it is told.

**Cost.** Two fields at the end of the head, which 2.0.0 ignores.
