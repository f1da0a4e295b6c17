# A power cut after `spool export` and `spool remove` lost the messages

Review: new, found by a tester. Status: mended.

**How it showed.** The runbook's two commands succeeded, and the power failed 2 s later. The spool was gone, and the export of 3,677 messages was empty.

**Cause.** The removal was synced, and the export was not.

**Fix.** `export` syncs its file and that file's folder, also if it is standard output. It cannot follow a pipe, which the guide now says.

**Test.** `export-and-remove` of `make promises`, which can cut a disk's power. `make test` does not run it.

**Cost.** Two syncs.

Attacked: the case that showed it was run again on both machines, and each export was whole after the power cut.
