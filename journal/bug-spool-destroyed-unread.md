# A spool was deleted unread
Review: B34. Found by an outside review. Status: mended.

**How it showed.** One `EMFILE` marked every block as damaged, and the release then deleted a sound file. Also, the first release removed the other machine's copy, so a disk that failed during the reading lost messages.

**Cause.** The shelf did not tell an error from damage. The library released the copies that it had skipped together with the first batch.

**Fix.** A failed read is answered with `SpoolGone`, and the library tries again. At the start, the folder is read again until that works, and meanwhile the spools are not called known.
An error that lasts a minute counts as damage, so that a bad sector does not hide the rest. A damaged file is renamed at its release, and never deleted. Skipped copies are released with the end of the exact one.

**Test.** In `tests/mailbox/spool_test.cc`: `ErrorThatPassesIsNoDamage...`, `DamagedOneIsSetAside...` and `SecondCopyStaysUntil...`.

**Cost.** A bad sector delays its spool by a minute. The operator must remove `ID.damaged`.

Attacked: a real gateway with no descriptors for 2 s, and one that started with a directory in the file's place. Every message came afterwards. A file that is missing counts as damaged at once, and the reader is told so.
