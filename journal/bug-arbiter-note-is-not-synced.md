# After a move of the arbiter, a power cut kept the primary from resuming

Review: new, found by a tester. Status: mended.

**How it showed.** The pair was protected again after a move, and both machines lost power. The primary came back with a whole WAL, logged `arbiter_changed`, and served nothing until it heard its mate.

**Cause.** The note of which arbiter has the record was not synced, waited behind the role hook, and was not written again if the disk failed it.

**Fix.** A thread of their own writes the notes, syncs them and renames them, and tries again until that succeeds. The removal of `begin-alone` is synced too. A power cut within that one sync still leaves the former note, which errs towards waiting.

**Tests.** `test_note_that_the_disk_has_failed_is_written_later`. No test shows the missing sync itself: the WAL's syncs mostly carry the note along within a second, and `moved-arbiter` of `make promises` passes without the fix too.

**Cost.** One more thread, which is idle.

Attacked: the first form did not try again, so a disk that was full during the move left the former note for good. That is mended.

Attacked: a real standby whose notes could not be written stayed protected, ended at once on SIGTERM, and wrote them when it could. A note that keeps failing holds up the later ones.
