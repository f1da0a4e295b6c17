# Commits that are not replicated yet

**Decision.** A copy keeps what a commit has consumed until every follower has that commit. Each commit says how many of those before it are still in doubt, so the primary, the standby and a WAL's reader
all free the same messages in the same `Apply`. A spool that is not exact includes what its copy was keeping.

## The problem

A primary applied a commit, freed its messages, and was deposed before the standby had that commit. The standby took over, owed those messages again, and lost power while its WAL was filling.
The messages were then in no spool. The simulator met this about three times in a million seeds.

[The first cure](spool.md#what-two-million-seeds-found) announced the deposed primary's checkpoint, which accounted for them. But an application can be given only one checkpoint. If another instance had claimed the
mailbox meanwhile there were two histories, and the messages of one were lost. Workers have no one sequence of requests at all, so they could get an older checkpoint.

## What we weighed

Only the last was finished. The third was written and tested first.

| design | why not |
| --- | --- |
| The successor writes to its WAL all that was offered before it sends anything. | It adds up to 65,536 messages and a sync to every takeover. |
| The WAL is written only after the standby has acknowledged. | It adds the link's round trip to every sync, and a late link would be taken for a slow disk. It also leaves the primary's memory unprotected. |
| The primary frees when its gate opens, and each batch of the WAL says how many commits are in doubt. | It missed the mirror image: a standby that has a commit which the WAL lacks, and a primary that resumes from that WAL. The link needed the same field, and three places had to trim. |
| **The count is in the commit's own fact.** | |

We had turned this cure down once, as "a second cursor on the path of every message". That was a wrong guess. The commit moves each delivery, 48 bytes, into a list that it owns, and the list is
freed a little later. There is one allocation for each commit.

Two things needed more than the count.

- **A last commit has no successor to free it.** Its messages would stay for ever, and a stale spool would repeat them. An existing test showed that at once. So the primary records an empty commit within 50 ms.
- **A snapshot leaves out what was committed.** A compaction of the WAL would therefore free the messages after all. The old segments now stay until the commits before the snapshot's end are replicated.

We also thought of holding back the end of a mate's snapshot in the same way. That would deadlock a primary whose disk is full, because only that mate can make its commits replicated. So a node that has caught up still frees its old copy at once.

The simulator no longer waits for the loss. It fails a run as soon as a deposed primary lacks a message of a commit that its successor did not inherit. `tests/model/commits.pml` has the rule, and three ways to break it.

## A spool's reader

We had written that a read cannot prove ownership, because an instance may be paused with messages in its library. That is true of reading. It is not true of being told of a spool, or of releasing it.
The library now asks the primary after it has opened the spools, and before each release. The answer waits for a fact, so a deposed primary cannot give it.

An empty commit would have needed no new frame. But it would have made the mailbox look used, and the successor of an instance that had only read a spool would not have been told `fresh`.

`rejoin` 80806852 at be6f9cf was such an owner. It woke from a pause, took its old `Resumed`, and read a spool that was not flagged as late after its successor had read the other.

## Two lineages with one name

In `multiple` 71418126 at be6f9cf, an application's only instance was told that it was deposed. One node had ended a lineage and begun the next. The arbiter was then wiped, and the other node, which had been cut off, restored its older record.
When that lineage ended again, its successor got the same name as the forgotten one. The wrong notice was the least of it: a node with a copy of the one would have freed it for a copy of the other.

The library could have taken a mailbox without an owner for a loss, but that mends only the notice. A new cluster id for each restore would have made our own swap look like another arbiter's. A random skip in the epochs fails too: if it is
shorter than the forgotten one, the library has lineages ended until their number passes it, and hits it half of the time. So the record counts its restores, and the next lineage skips 1,000 epochs for each.
The count is kept in `former`, which a restore has made doubtful anyway. An older build therefore carries it along unread.

## A switchover to a dead standby

`multiple` 103149199 and 104174149 at c579e4e lost a message in a new way. The standby died, and the primary took in messages that nobody confirmed. A switchover then landed, so the primary became the standby, and took over again.
A new primary had assumed that all it inherits has a second copy. This one SACKed those messages once its WAL had synced a first batch, and lost power. A former primary now remembers what it handed over unconfirmed, and its WAL gets that first.

The test for this hung when it met the new takeover, which sweeps only the associations that the last batches touched. A node that was primary a moment ago has no such batches, so it sweeps them all.

## A single gateway that ends its own lineage

`swarm` 252021749 at 38963a6 lost a message that had been in a whole WAL. A single gateway learnt that its WAL was an old one, and ended its lineage. Its swap lands at once, so it stayed primary for one more turn
under a record that named another WAL. It erased its own as void, and lost power before the spool was written. The assertion that the primary is named in the record had an exception for just that turn. The gateway
now leaves its role in the same step, and the exception is gone.

## Checks that do not wait for the loss

Both of those bugs showed only if the power failed within a few milliseconds of the mistake. So the simulator now looks for the mistake itself. A message must have had a second copy when it is SACKed or accepted,
and may leave a disk only for another machine. We planted each bug again:

| bug | found before | found now |
| --- | --- | --- |
| the switchover to a dead standby | by two `multiple` seeds | in 11 of 3,000 `races` seeds |
| the single gateway | once in 100,000 `swarm` seeds, and never in 70,000 of `rollback` | in 6 of 3,000 `rollback` seeds |

The runs take no longer, because the first check looks at every message only while a WAL fills.

The second check found a third bug within minutes (`races` 270050932). With `wal.always`, a primary's disk was slow and its standby dead while the arbiter was away. One swap then gave up both, and the whole WAL
was erased. A WAL is now struck only by a swap that keeps the standby. We then read every other place that erases one, and found that a primary erased its WAL as it handed over, before it
knew that its successor lived. It now waits for the successor's first batch.

## A SHUTDOWN that does not tell all

In `swarm` 266036024 at 1a19d53 a WAL had forgotten two sends, of which the peer had the second. The peer was shutting down, and the SACK that showed the gap was lost. Its SHUTDOWN ended the probation, so a forgotten TSN was used again.
We cannot insist on a SACK: RFC 9260 asks for one after a duplicate, but a stack may answer with SHUTDOWN alone, and every such close would then fail. So the gateway asks 16 times before it uses a new TSN, one round trip each.

## The excuse for a WAL that was put back

`multiple` put old WALs back, and one that had all that the record ever heard of passed for the last. No rule can tell it from an honest disk. We could have stopped calling any WAL exact, but that takes the claim from every honest one, and it
is the commonest spool. That fault is a rollback by any definition, so only the class `rollback` has it now. `multiple` still puts back every old WAL that can be told.

We looked for a way to tell the application of an association that was opened in the forgotten moment. Its packets look like those of any association that has ended, and its tag is drawn before there is any state. A notice after every
resumption would say nothing. It stays within the one exception.

## A gate that stays shut

A lone primary whose disk hangs releases nothing. Its retransmission timers ran all the same, and counted against the peers what had never left. The engine's timers and sending now rest once output has waited for a second while none has left.
`Primary.BlamesNoPeerForTheTimeThatItsGateIsShut` hangs the disk for 30 s.

## A class that aims at races

Each of these took three faults within a few round trips, which `multiple` draws by luck. `races` draws 6 to 16 faults, most of them within 50 ms of a change of role.
`swarm` has more faults still, of only a few kinds in each run. `crews` gives workers the faults of `multiple`, and found [four bugs](late-bids.md) that no other class had.
