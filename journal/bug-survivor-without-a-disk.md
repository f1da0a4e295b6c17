# "Protected" though the survivor could not write a WAL

Review: B53. Found by an outside review. Status: mended.

**How it showed.** With the standby's `state_dir` gone, or the primary's disk full, the pair said "protected" and `drain` approved. The survivor then served nobody, and peers aborted.

**Cause.** A lone primary confirms nothing without its WAL, but the self-test never looked at a disk.

**Fix.** `node::DiskTrial` has the host write and sync a block each second, and look for the room that `doctor` asks for. A failure, no answer for 2 s, or three syncs in a row over `wal.slow_ms` is the flaw `standby-disk` or `primary-disk`.
`drain` refuses to leave the traffic to such a machine, and still lets the operator stop it.

**Test.** `Verdict.FullDiskIsAFlawUntilThereIsRoom`, `Verdict.DiskThatHangsIsAFlaw`, and `test_drain_does_not_leave_the_traffic_to_a_machine_whose_disk_has_failed`.

**Cost.** One thread, and one small sync a second on each machine. A pair with under 64 MiB free is now called unprotected. The trial does not measure a disk's throughput.

Attacked: the test of `drain` failed once, and its log ended with the standby falling silent. So does that of any test, as its end kills the standby first; the log now marks that moment. 186 more runs passed, half of them eight at a time on two cores.

Attacked again: `drain` approved stopping the standby of a primary with a dead disk, if anything else was wrong too, and the traffic stopped. The status lists no flaws then. It now has `disk_unfit`, which `drain` heeds:
`test_drain_sees_the_primarys_disk_behind_another_trouble`. The first test also fails if the arbiter or the standby stands still for over half a second as `drain` runs, which then rightly gives that reason. Asking again made it looser, so we undid that: it needs its cores.

Attacked: `disk_unfit` was only read, and its tests run again. Nothing was found.
