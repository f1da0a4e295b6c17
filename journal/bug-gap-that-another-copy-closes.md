# A spool was called damaged after two WALs had been filling

Seen once in the outside check of the promises (K23), and traced by the outside test of disks (disks-7). Status: mended.

**How it showed.** Both gateways were restarted under a backlog, and then lost power together. The spool said `damaged`, and nothing was missing.

**Cause.** A partial copy needs another that reaches back to where it began. `HasGap` followed only the first copy that reached far enough, which was partial itself and had a gap of its own.

**Fix.** It tries each.

**Cost.** None.

**Tests.** `SealsEvidence.GapThatAnyCopyClosesIsNoDamage`.
