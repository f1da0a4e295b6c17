# A removed spool came back as damage

Found by the outside tests of the operator's tools (operator-4) and of disks (the second case of disks-7). Status: mended.

**How it showed.** The operator removed one spool of a lineage, and left another. After the next restart the application got a `damaged` spool. And removing a whole copy before the partial one that continued it made that one `DAMAGED` at once.

**Cause.** The log has the operator's marks under no application, and a spool passed on only its own application's. And the seal took a removed file for a lost one.

**Fix.** Every spool passes the operator's marks on, those of machines that were given up too. After a removal, the rest of a share is read by itself (`Sealer::SelectAfterRemoval`): it lacks nothing, and no older copy may step in, which would have repeated committed messages.

**Cost.** The marks are kept for good, at 8 bytes each.

**Tests.** `SealsEvidence.RemovalOutlastsItsLineage`, `SealsEvidence.PartialCopyIsNotDamagedByTheRemovalOfTheWholeOne`.
