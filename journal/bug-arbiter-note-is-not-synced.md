# After a move of the arbiter, a power cut kept the primary from resuming

Review: new, found by a tester. Status: mended.

**How it showed.** The pair was protected again after a move, and both machines lost power. The primary came back with a whole WAL, logged `arbiter_changed`, and served nothing until it heard its mate.

**Cause.** The note of which arbiter has the record was not synced, and waited behind the role hook.

**Fix.** A thread of their own writes the notes, syncs them and renames them. The removal of `begin-alone` is synced too. A power cut within that one sync still leaves the former note, which errs towards waiting.

**Test.** `moved-arbiter` of `make promises`, which can cut a disk's power. `make test` does not run it.

**Cost.** One more thread, which is idle.
