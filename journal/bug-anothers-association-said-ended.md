# Another worker's live association was said to have ended

Review: new. Found by the outside test of the libraries. Status: mended.

**How it showed.** `Abort`, `Shutdown` and `Inspect` gave `kNoAssociation` for it.

**Cause.** They looked only in the worker's own ledger.

**Fix.** They give `kNotOwner`, as `Send` does.

**Tests.** `Workers.AnothersLiveAssociationIsNotSaidToHaveEnded`.

**Cost.** None.
