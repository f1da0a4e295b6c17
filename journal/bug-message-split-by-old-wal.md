# A message whose fragments an old WAL had split was in no spool

Review: B12 (L14). Status: partly mended.

**How it showed.** Both nodes hold a message's first fragment, which is SACKed. The standby pauses, and the primary resumes from a WAL that was put back to before that fragment.
It takes the last fragment, and is then found out. Each node spooled its copy, and neither spool had the message. The application was told that messages may be missing.

**Cause.** A spool held only whole messages.

**Fix.** A spool that is not exact has blocks of fragments too, in their place among the messages. As the library merges the spools, `mailbox::FragmentJoiner` puts them together.
It keeps up to 32 MiB of them for a spool that comes later. A release stops short of a message that it has begun.

**Tests.** `WalThatWasPutBack.LosesNoMessageOfWhichEachNodeHasAPart`, `SplitSpools.*` and two mutants.

**Cost.** A block has one more field at its end, on the disk and in the protocol. Earlier versions see an empty block. `hitless spool export` has fragments in JSON, but not in pcap.
A copy that has nothing but fragments now makes a spool, which may turn out empty.

**Still open.** Fragments are released with their spool, so only the instance that read them can join them with a later one: `SplitSpools.KnownBug*ThatASuccessorReads`. To keep them on the disk would keep nearly every spool
for ever, since any crash leaves unfinished messages.

Where there are several peers, the first to give the WAL away loses only its association, and the lineage goes on. The standby then frees its old copy for a later one that lacks what the WAL forgot, so even a *whole* message is lost:
`WalThatWasPutBack.KnownBug*ThoughTheLineageGoesOn`. The `Down` says that messages may be missing. A spool is offered only once its lineage has ended, and a closed association keeps no fragments.

**An attempt, which is not in the tree.** The primary told its follower how far its WAL was synced, and the state listed where the lineage had been resumed. A follower whose `Hello` showed that a resumption had fallen short
ended the lineage, so that its copy was spooled. That saved the whole message, though not the split one, nor one whose sync the follower had not heard of. With it, 5,000 seeds each of `rollback`, `multiple` and `stops` passed.
One of 5,000 of `outage` did not: a standby was admitted 3 ms before the primary gave up its WAL, and a send from before that was confirmed on no disk. That run has no resumption, so it looks like a gap in the stand-in.
But the same 5,000 seeds pass without the attempt, whose extra messages change their timing. The simulator misses the loss itself because `rollback` always cuts the standby's power, and `Custody::OnWholeCopy` lets any later epoch replace a letter.

If no standby had the forgotten fragment, nothing can help: the peer has freed it, and the only disk that had it has lost it. The simulator's `rollback` class excuses all of these.

Attacked: `spool export` left fragments out, and is mended. A spool with fragments was read and released in all four pairings of gateway and library with c223497; only the two new ones join them. The rig's `put-back` passed.
