# The spool

**Decision.** Nothing of an ended lineage enters an application's events. Each node writes what it has left to a spool on its disk, which the application reads
apart and releases. Every message has a name that is the same in every copy, so a repeat can be told and nothing need be held back.

The spools now [belong to the pair](pair-owns-its-spools.md), and the primary merges them.

## The problem

[Salvage](salvage.md) put what was left of a lineage into the event stream, whose promise is exactly once and in order. But the commit cursor may have died with the
lineage, and then nobody can keep that promise. Salvage guessed. It repeated committed messages in about 1 of 1,800 `multiple` seeds, and gave up acknowledged ones about as
often. The simulator passed those seeds because it had an excuse for each case. Every rare seed had added a rule: holes, tails, last words, [horizons in the arbiter's
record](spent-copies.md), and three timers in the customer's process to break deadlocks.

## The choices

**One format, and no rename.** The plan was that a WAL becomes a spool by a rename. Then every reader, `hitless spool` too, must replay facts into a whole store, and
there are two formats. But a rename has a merit: it works on a full disk, so what was durable stays durable. We keep that merit in another way. The WAL's segments stay
where they are until the spool is synced, and recovery returns a copy for each lineage that it finds.

**The node does not wait.** The plan had it rejoin once the spool was synced. That needs a role, and holds up the new lineage for as long as a slow disk takes. The copy stays in memory until the
sync either way, so waiting only bounds the memory. Counting the copy against `receive_memory` does that too, and was needed for a failed disk anyway. So there is no such role.

**What an instance has had is kept by name, and not by delivery number.** Numbers cost nothing on the healthy path. But a deposed primary's tail has the same messages under other numbers, and
a held chunk has no number at all; that is how salvage began. A mark for each stream is wrong for unordered messages, and loses one if a peer numbers a stream against its TSNs. So the library keeps ranges of
TSNs, normally one for each association. The price is a hash lookup for each message in the library, and 16 more bytes for each waiting message and in each frame.

**A message counts as had once it is committed, accepted or not.** If receiving were enough, an application that drops uncommitted work on `Resumed` would lose it. For the same reason `Lost` never
shares a batch with the messages before it.

**The library never goes back.** An arbiter that forgets can let an ended lineage be served again. We first designed a way back, with a flag for whether the arbiter had lately vouched for a node. It
needed a rule for each thing that the instance had meanwhile taken from the spool. Now the library tells that node that its lineage has ended, and the node begins another. That costs a needless restart
in about 1 of 1,500 `multiple` seeds, and it replaced all three timers.

**Spools are sorted by tags and TSN.** Then two of them can be merged as they are read, with a block of each in memory. The TSNs only decide whose turn it is, so one spool keeps stream order even for a peer
that numbers against them.

## What it deleted, honestly

We expected to delete far more than we added. In `src/` and `client/` the change removed 1,734 lines and added 993 to the files that were there. The spool itself is another 1,641, before the operator's commands. What
shrank is the number of rules: the role, the record's horizons, and sixteen documented exceptions, of which four are left.

## What the stricter checks found

The simulator now looks into each machine's memory, WAL and spools around every fault. A message is excused only if a fault took it from each machine that had it. With that check 33,000 seeds passed at once, and we believed them.

`link-then-power` then lost 1,538 messages. While the link was cut, 170 ms of traffic waited in the gate. When the standby was dropped, the gate opened as soon as the new WAL had synced its *first* batch. Those messages were older
than the WAL and newer than the standby's copy, so they were acknowledged with one copy. Now the WAL is first given what the standby never confirmed.

The simulator had missed it twice over. It excused a message that had only ever been in one memory, and its states were so small that a snapshot fitted in one batch. With both mended it found the same hole in a
takeover, about once in 15,000 seeds: the first turn replayed packets before the WAL had begun. It found it once more where the standby had restarted. It still does not find the first case in 12,000 seeds, so
that one has a test of its own, and a rule in the model.

Two bugs that we then planted, a kept copy thrown away and a WAL removed before its spool was synced, passed 8,000 seeds. A copy that is given up costs a message only if the other
is lost in the next few milliseconds. So the simulator no longer waits for that: giving up a copy of a message that is still owed fails the run at once. The two now fail 31 and 2 of 3,000 seeds.

The model, once it had the rule for an exact WAL and its bound of four revisions, a crash and a reset, showed why the record must be the arbiter's own word of late. On an older
revision, a node calls a WAL exact although its lineage was revived and went on. The code already waited for that word.

`rollback` showed that the next TSN in order proves nothing about a forgotten gap block. An association that fails within 8,192 TSNs of a resumption now says that messages may be missing.

## What two million seeds found

A deposed twin read its own machine's spool after its successor had read the other's. We first meant to make spool reads prove ownership. That cannot be done: an instance may be paused with messages in its library, and take them
at any later time. What holds is the order of the owners. The first owner's reading is unflagged and every later one is `late`, whichever of them runs first, and the checker now asks for that.

That order fails when a lone primary wakes, cut off, after its mate has begun a later lineage (`multiple` 3108502895 at 762bdb2). Its first owner then begins after the mate's, and was given an unflagged spool.
To wait for the arbiter would hold up spools in its outage. So the primary says with each `Verified` whether it may have been superseded, which takes a knock that it has not answered, and then the spool is `late`.

The seed did point to a real hole. An application that committed what it had made of some messages and then released them could lose both, if it had been deposed: the commit was never accepted, but the release was carried out. A release now waits
for the requests before it.

Five `rollback` seeds seemed to take a WAL off the disk before its spool was there. In each, the node had ordered the removal some milliseconds before the lineage ended, when both machines had a whole copy, and the disk was slow. The checker now leaves out
removals that are already in the disk's queue. The one seed that did give up a message is in [rejoining](rejoining.md#moving-and-not-sharing).

The checker had excused every spool's claim to be exact once any old WAL had been put back. Without that excuse 2 of 12,000 seeds failed. In both, a lone primary could not reach the arbiter, so the record's mark stood at the WAL's start, and the old copy
reached it. Only an application that has seen more can tell, and the library now does. The other way out is never to call a WAL exact, which would take the claim from every honest disk too. The excuse now covers only that lineage, and only a copy that reaches the mark.

A later batch found an association that never sent again (`multiple` 54024668 at 34340a8). A successor resends its probe on each heartbeat from the peer, and each resend restarted the timer. With heartbeats more frequent than
the timeout, a probe on a dead path never timed out, and so never took another path. Those resends now leave the timer alone.

Two seeds lost a message outright (one is `multiple` 52029265 at 34340a8). The link failed in the middle of a switchover, so the new primary had a standby in the record, and no feed to it. When that standby was dropped,
there was no list of what it had missed, and the WAL's first batch let the SACKs out. Such a primary now collects its facts all the same.

A million more seeds lost three messages in one way (`rejoin` 61029858 and 61035979, `multiple` 61961794, at 9323041). A primary applied a commit, which freed its messages, and failed before the commit reached the standby.
The standby took over and lost power while its WAL was filling. So one copy had the commit and the other had neither that nor the message, and the library announced the checkpoint of the later epoch: the one without.
We could keep each message until its commit is replicated, but that puts a second cursor on the path of every message. Instead, when no copy is exact, the library announces the checkpoint of the copy that has gone
furthest in the same owner's requests. A message that another copy still has then comes again, under its name and marked as maybe seen. That failed if another instance had claimed the mailbox meanwhile, and
[has been replaced](unreplicated-commits.md).
