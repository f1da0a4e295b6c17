# A stale copy brought deleted entries back

Found by the outside test of the salvage. Status: mended.

**How it showed.** The latest copy of a lineage was partial: it was salvaged from a damaged WAL, or its catch-up had not ended. The spool's table had entries whose deletion that copy had seen.

**Cause.** A partial copy's table is read behind that of the latest whole copy, and a spool had no word for a deletion.

**Fix.** A copy notes the deletions that it hears of until it is whole. Its spool has them ahead of its own entries.
A deletion that no surviving copy has heard of is lost, like any other commit of that time.

At first it had every deletion, and the outside test found two faults. A key that was put again with its old value stayed deleted in a second pass, since that put counted as released. And the export showed deletions as empty entries.
Now only lasting deletions are kept, and the export has none. The table of a second partial copy comes in full in each pass.

**Tests.** `StaleTable.RevivesNoEntryThatAPartialCopyHasSeenDeleted`.

**Cost.** A catch-up keeps the keys that are deleted meanwhile, up to 256 MiB.
