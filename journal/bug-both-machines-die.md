# By default, the death of both machines lost what was unread

Review: B9. Status: partly mended.

**How it showed.** Both machines lost power at once, and 1,805 SACKed messages were gone. One bug that kills both processes would do the same. With `wal.always`, a slow disk was
given up with no alert, while the pair said "protected".

**Cause.** A protected pair kept both copies in memory, unless the operator set `wal.always`.

**Fix.** `wal.always` is the default. `hitless status` says when memory alone was chosen, and when the disk is given up. That also raises `HitlessWalGivenUp`. A disk that has been sound for
a minute starts again with the shortest rest, where before a few hiccups made every later one cost 30 s without a WAL.

**Tests.** `test_pair_outlives_the_death_of_both_gateways`, `test_status_says_when_memory_alone_is_chosen`, `WalBesideItsStandby.*`, and the alert's test. Every drill runs twice with the same limits: with
memory alone, and as `NAME-on-disk`.

**Cost.** Every message waits for a sync. An earlier trial on a shared real disk, at the rated load, raised the p99 from under 2 ms to 14-17 ms. So `rated` misses its p99 of 3 ms with the default settings, and that limit stays.
On an idle host of 32 cores, three runs of `rated` had a p99 of 5.1, 5.8 and 120 ms, against 1.5 to 1.6 ms in three with memory alone, which passed. In the slowest the hypervisor held back the processors, and a message waited 479 ms.
On five busy cores and a shared disk the p99 was 398 ms against 96. No run lost a message.

The WAL took 556 MB in those 30 s, which is **1.6 TB a day**, before the file system's own writes. That is about one drive write a day on a disk of 1.92 TB. Each pair also writes to its arbiter once a second, so
we now advise etcd to keep ten minutes of history. A single gateway writes a WAL too, and stops while its disk is bad.

**A bug that the default brought.** While the arbiter was away, a bad disk stopped a pair that had its standby, because only a swap can strike the WAL from the record. Now the primary erases a WAL that has failed, and
goes on once the erasure is durable. A WAL that it needs meanwhile has the next id, and cannot be resumed until a swap has named it. `WalWithoutArbiter.*` and a mutant show it. The model does not have this step.

**And one that this brought.** At first a slow WAL was erased too. One sync of 500 ms then left the pair without a WAL for the whole outage, and when both machines died a minute later, all was lost.
The erasure had not even shortened that stall, because it waits for the same disk. `WalWithoutArbiter.OutlastsAHiccupOfItsDisk` and a mutant show it.

**Still open.** A WAL that has failed is not tried again beside the standby until the arbiter is back: `WalWithoutArbiter.KnownBugThatWasFullForAMomentIsWrittenAgain`. It could be, under the next id,
but it would have to be revocable in turn, also while a swap that names it may land.

A disk that is slow, hangs, or cannot erase still holds up that pair until the arbiter is back. `WalWithoutArbiter.KnownBugThatIsSlowCostsOneSync` and `KnownBugThatHangsStopsNothing` show it.
Letting the standby remember that the WAL is stale is not safe. If the standby is then dead or unheard, the restarted primary finds the same disk and the same record as when both machines die at once, and there it must resume.
We chose the stall over the wrong answer.

Attacked: the drills ran with every sync held up for 300 ms in each 2.3 s. None lost a message. `held-down` exceeded its limit of 2 s in 2 of 11 runs, with 2.5 and 2.7 s ([why](bug-peer-stays-with-a-deaf-primary.md)).
The erasure was reached in 831 of 2,800 seeds that we biased towards it, and none failed. The ordinary seeds hardly reach it.

Attacked again: erasing only a failed WAL held on two nodes in lockstep, for a disk that hangs, one that is slow and then full, and twenty hiccups before both machines die. No real disk was tried.
