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
Our own two runs had five busy cores and a shared disk, and the load generator was 16 to 31 ms late, so they show little. The inbound median was 16 ms against 10, and the p99 398 ms against 96. Both missed `rated`'s limits, and neither lost a message.

The WAL took 556 MB in those 30 s, which is **1.6 TB a day**, before the file system's own writes. That is about one drive write a day on a disk of 1.92 TB. Each pair also writes to its arbiter once a second, so
we now advise etcd to keep ten minutes of history. A single gateway writes a WAL too, and stops while its disk is bad.

**Still open.** While the arbiter is away, a bad disk stops a pair that has its standby. With memory alone it does not. `LostRenewal.KnownBugDiskThatFailsMeanwhileDoesNotStopAPairThatHasItsStandby` shows it.
The record names the WAL, and only a swap can strike it. A primary that went on regardless, and then restarted, would resume from a stale WAL and replace its standby's good copy. The standby could object, but only if it
is heard, and a bad disk cannot be marked. We chose the stall over the loss.
