# A message whose fragments an old WAL had split was in no spool

Leftovers were replaced: [a spool is sealed before it is read](seal.md).

The comparison of logs and probation were replaced: [nothing resumes without proof](proof-only.md).

Review: B12 (L14). Found by an outside review. Status: mended.

**How it showed.** Both nodes hold a message's first fragment, which is SACKed. The standby pauses, and the primary resumes from a WAL that was put back to before that fragment.
It takes the last fragment, and is then found out. Each node spooled its copy, and neither spool had the message. The application was told that messages may be missing.

**Cause.** A spool held only whole messages.

**Fix.** A spool that is not exact has blocks of fragments too, in their place among the messages. As the library merges the spools, `mailbox::FragmentJoiner` puts them together.
It keeps up to 32 MiB of them for a spool that comes later. A release stops short of a message that it has begun.
Where there are several peers, the first to give the WAL away loses only its association, and the lineage ends [when the standby returns](bug-standby-frees-what-the-wal-forgot.md).
So the store keeps the fragments of a resumed association that ends in doubt (`sctp::Orphans`), through snapshots and restarts.
A spool that is read without one from another machine is not removed, but cut down to its fragments. Any instance reads that *leftover* beside a later spool of its lineage, or another machine's leftover.

**Tests.** `WalThatWasPutBack.LosesNoMessageOfWhichEachNodeHasAPart`, `WalThatWasPutBack.LosesNoSplitMessage*`, `SplitSpools.*` and five mutants.

**Cost.** A block has one more field at its end, on the disk and in the protocol. Earlier versions see an empty block. `hitless spool export` has the fragments too, in both its formats.
A copy that has nothing but fragments now makes a spool, which may turn out empty.
The end of a snapshot has one more field, with the latest 2 MiB of orphans, of at most 256 associations. Older ones are dropped; their `Down` said that messages may be missing.

`Role` and `ReleaseSpool` have one more field each. Any crash leaves unfinished messages, so a machine keeps only eight leftovers, of about 4 MiB at most. A spool that is damaged, or could not be written, leaves none.
By reading, an earlier version offers a leftover as an empty spool, and removes it at its release.

At first a spool with a checkpoint and no block passed for a leftover, and was never offered: one `rollback` seed in 60,000. Nor was it written again after a full disk, so a displaced machine never became a spare (`spares` seed 76).

If no standby had the forgotten fragment, nothing can help: the peer has freed it, and the only disk that had it has lost it. The simulator's `rollback` class excuses all of these.

Attacked: a spool with fragments was read in all four pairings of gateway and library with c223497; only the two new ones join them. Unit cases found three bugs of leftovers, all mended.
Those of two machines that were away in turn were never joined. A crash between the cursor and the cut had the whole spool delivered again. And one that could not be read never counted as damaged, so it held up its lineage's spools for good.

**Later.** Those bounds of the leftovers dropped fragments without proof. A leftover now has all of its spool's fragments, and stays while any absent machine may hold that lineage. Only then do the bounds apply, and only the primary applies them
(`SplitSpools.LeftoverKeepsFragmentsOfAnySize` and `LeftoversOfAnyNumberStay*`). The store's 2 MiB of orphans are as they were: a snapshot restates them in one fact, and a mate of 2.0.0 applies the same bound.

**The orphans.** The store now keeps 32 MiB of them, of any number of associations, as the leftovers do for a backup. A snapshot restates them one fact at a time, and its end has the newest 2 MiB as before. A mate of 2.0.0 gets only those.
The tests are `ResumedWal.*`. A salvage had the same bound, and gains too.
Some bound must stay. A log is resumed without proof only when both machines have compared theirs, or at an upgrade from 1.0.0. So the other part is as a rule in a backup, and nothing ever says that the last backup has come.
Version 2.0.0 takes a WAL with more than 2 MiB of orphans for damaged, so drain a machine before it goes back.
