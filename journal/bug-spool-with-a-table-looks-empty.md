# A pool's spool with only open requests looked empty

Found by reading, while the exports of spools were mended. Status: mended.

**How it showed.** `spool list` and `status` said "0 messages and 0 sends" of a spool whose export had the pool's open requests. An operator might remove it unread.

**Cause.** Those requests are entries of the pool's table, and the counts leave tables out.

**Fix.** Both say that the spool has a table too (`0+table`, and `table` in JSON). To count its messages, a listing would have to read each spool as the export does, and know every program's entries.

**Cost.** None.

**Test.** `SeveralSpools.AreListedWithTheirTables`.
