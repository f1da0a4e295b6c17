# The spools of a damaged WAL were exported newest first, and with no sign of the loss

Found by the outside test of the operator's work. Status: mended.

**How it showed.** `spool export` exited with 0, and `import` and `feed` then delivered one stream as 556 to 999, and 0 to 444.

**Cause.** Spools were sorted by their ids, which say nothing of their age, so those of several lineages came in any order too. The export asked only whether the spool's own file was damaged.

**Fix.** `list` and `export` go by the lineage, and within one by the place in the log. A copy that lacks the oldest messages comes last. `export` fails for every spool that `list` shows as `DAMAGED`.

**Tests.** `SeveralSpools.*` in `tests/cli`.
