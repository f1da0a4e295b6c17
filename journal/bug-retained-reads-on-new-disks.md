# Retained reads were lost when both machines got new disks in turn

**Found by** the outside test of the clients.

**How it showed.** The pair said "protected", and `drain` agreed, while the standby had 7 of 227 files. After the second new disk the export had 386 of 8,000 reads, and exited with 0.

**Cause.** The files were fetched in the background. No check looked at them, and nothing said which there should be.

**Fix.** A machine fails the check `unsaved-reads` while it has a file whose reads are neither in the state nor known to be on its mate's disk.
The mate's list counts only if it was asked for after the pair last came into sync, and after the last parcel left the state with one disk. A mate of 2.0.0 takes no files, so the check passes beside one, or no upgrade could get past it.

Each application now has an empty first file, which is fetched last. The export fails if reads have left the state and neither machine has that file.
It does not notice a disk that was only away while the other was lost for good. A list of the files in the state would, but that grows by one entry for each 2 MB, and each machine lets its files expire by its own clock.

A damaged file is now fetched as it is, since there is no better copy and it would cost the protection for three days.

**Also mended.** An export failed if a file was removed just while it was read, once in our own test: a released file now counts as gone.
And an import of the retained copies hid that one of them was unanswered, since the later import of that name was skipped.

**What its outside test found.** In a new lineage the machine without files never fetched any, so the flaw stayed, and `drop --retained` hung. Both are mended.
A damaged file, and the disk that was only away, were [mended later](bug-retained-files-taken-on-trust.md).

Our own test failed twice in 20 runs: a drop spared a run on its first page, and learnt on its last that the run had ended. It now goes by every page.

**Cost.** With files on the disks, a new disk or a spare is unprotected for over 10 s for each GB, and any return or change of roles for a question on the admin port.

**Tests.** `test_the_pair_is_protected_only_once_a_new_disk_has_the_files` and its two neighbours, `Archiving.*`, and `AnImportedCopyDoesNotHide*`.
