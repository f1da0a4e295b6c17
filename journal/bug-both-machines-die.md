# By default, the death of both machines lost what was unread

Review: B9. Found by an outside review. Status: mended.

**How it showed.** Both machines lost power at once, and 1,805 SACKed messages were gone. One bug that kills both processes would do the same. With `wal.always`, a slow disk was
given up with no alert, while the pair said "protected".

**Cause.** A protected pair kept both copies in memory, unless the operator set `wal.always`.

**Fix.** `wal.always` is the default. `hitless status` says when memory alone was chosen, and when the disk is given up. That also raises `HitlessWalGivenUp`. A disk that has been sound for
a minute starts again with the shortest rest, where before a few hiccups made every later one cost 30 s without a WAL.

**Tests.** `test_pair_outlives_the_death_of_both_gateways`, `test_status_says_when_memory_alone_is_chosen`, `WalBesideItsStandby.*`, and the alert's test. Every drill runs twice with the same limits: with
memory alone, and as `NAME-on-disk`.

**Cost.** Every message waits for a sync. An earlier trial on a shared real disk, at the rated load, raised the p99 from under 2 ms to 14-17 ms. So `rated` misses its p99 of 3 ms with the default settings, and that limit stays.
On an idle host of 32 cores, three runs of `rated` had a p99 of 5.1, 5.8 and 120 ms, against 1.5 to 1.6 ms in three with memory alone, which passed. In the slowest the hypervisor held back the processors, and a message waited 479 ms.
Since a commit also waits for the standby to hear of the sync, three more runs had a median of 3.2 to 3.7 ms and a p99 of 5.7 to 6.2, against 0.8 to 1.0 and 1.4 to 1.8 for c223497, run in turn.
On five busy cores and a shared disk the p99 was 398 ms against 96. No run lost a message.

The WAL took 556 MB in those 30 s, which is **1.6 TB a day**, before the file system's own writes. That is about one drive write a day on a disk of 1.92 TB. Each pair also writes to its arbiter once a second, so
we now advise etcd to keep ten minutes of history. A single gateway writes a WAL too, and stops while its disk is bad.

**Without the arbiter** no swap can strike a bad WAL from the record, and at first such a disk stopped a pair that had its standby. Now the primary revokes a WAL that fails or is slow, and goes on once that
is durable. It rests as it would with the arbiter, and for as long as the disk's trials are slow. Then it writes the WAL again, under the same id and from a later position. The record's id names nothing in between,
as it does before any WAL is first written, so the new one can be resumed and no swap is needed. A swap that voids a WAL may land late, so a void WAL that has a successor stays until that is whole.

`WalWithoutArbiter.*`, `WalBesideItsStandby.ThatALateSwapVoids*`, three mutants, the rig's `no-arbiter-both`, the simulator's class `outage` and `model.safe_through_revocations` show it. The ordinary seeds hardly reached an erasure, and two in three of `outage` do.
A slow disk holds up traffic for `wal.slow_ms` and up to two syncs, each time that it is given up. As with the arbiter, one slow sync costs the WAL for half a second and a new snapshot. [The standby's disk stands in meanwhile](bug-disk-given-up.md).

**What failed.** The first version gave the next WAL the next id, which only a swap could name. So it wrote none beside the standby until the arbiter was back, and if both machines died meanwhile, all was lost: 37,832 messages in `no-arbiter-both`, and now none.
For that reason it could not erase a slow WAL either.

**Still open.** A disk that hangs, or cannot erase, holds up that pair until it or the arbiter is back: `WalWithoutArbiter.KnownBugThatHangsStopsNothing`. No fix keeps resumption too. Take two histories. In one, the
primary's disk hangs, the pair goes on, and later both machines die. In the other, both die at the moment of the hang. The primary comes back alone, and finds the same disk and the same record in each.
It must resume in the second (`OutlastsAHiccupOfItsDisk`), and would serve a stale state in the first. A note in the standby's memory or on its disk changes nothing, as the standby is not there to ask.

The stall could be bought off by never resuming without the mate's word. Every pair whose machines both die would then lose its associations unless both came back. To mark the WAL so only once the arbiter
is lost would not help a disk that fails with the arbiter, as on a shared network. We chose the stall.

With syncs of 16 to 25 ms, the rig's `slow-disk` on a crowded host stalled for up to 17 s with no fault, and lost associations. That was not traced, and has no test.
On free cores, with syncs of 16 ms, one run without a fault and one with a full disk passed, and stalled for under 0.3 s.
Between installing this version and restarting, `doctor` warns that `wal.always` takes effect at the restart (`Differences.*`).

Attacked: the rig's `no-arbiter-disk` passed, and `bad-disk-both` showed [the loss while the disk is given up](bug-disk-given-up.md). The drills ran with every sync held up for 300 ms in each 2.3 s. None lost a message. `held-down` exceeded its limit of 2 s in 2 of 11 runs, with 2.5 and 2.7 s ([why](bug-peer-stays-with-a-deaf-primary.md)).

**How it ended.** [Both machines now write the log](two-disks.md). A disk that hangs no longer needs the arbiter (`*OneBadDisk.ThatHangs*`).
