# An export passed for whole without another machine's retained reads

Found while mending [the export of a replaced machine's reads](bug-replaced-machine-keeps-its-retained-reads.md) (the rest of fleet-3). Status: mended.

**How it showed.** A lone primary had the only copies of some reads in doubt, and was given up. `mailbox export` then succeeded without them. So it did while a returning machine was handing its files in, or could not read one.

**Cause.** The export knew only of the files that the present lineage's state names, and of those on the two disks.

**Fix.** Both cases are now files that are expected and missing. The primary remembers the files that it has been offered and lacks. A seal that has given a machine up stands for a made-up file of each application. The export prints the rest and fails. `drop --retained` releases both kinds, and its note outlasts the lineage.

To fail only while that seal is unreleased was the first plan. But a seal is released as soon as the applications have read their spools, which says nothing of what the operator has seen.

**Cost.** After a `give-up`, the export of every application fails until its `drop --retained`, even if the machine has come back: the pair cannot know what that machine had. The offered files are only in the primary's memory, so a successor learns of them with the next offer, a second later.

**Tests.** `test_an_export_fails_if_a_machine_that_was_given_up_had_the_only_copies`, `test_an_export_fails_while_files_that_were_offered_have_not_come`.
