# The pair owns its spools

**Decision.** Every machine hands its spools to the primary, which hands them to the standby, merges them and serves one stream. A release is a fact in the
log, and names what was given. A file is removed when the log says that it has been read.

## The problem

A [spool](spool.md), and the record of its release, belonged to one machine's disk. The library read both machines and ran a commit across them without a log: 712 lines, five states and four cursors
for each source. Six open bugs had that one cause.

| what happened | how we knew |
| --- | --- |
| A spare that returned after the cold start reached no application: 23,768 SACKed messages waited for an operator to carry a file. | `late-spare` of `tests/promises` |
| A machine that was away repeated what had been released. So did one that had refused the release. | two expected failures |
| The pair said "protected", and `drain` consented, while a spool was on one disk. | by reading |
| A spool on a disk that hung could not be read, and died with its process. | [its entry](bug-spool-whose-write-hangs.md) |
| A spool could take the room that the WAL needed to confirm its reader. | [its entry](bug-failed-wal-eats-the-room.md) |
| A later epoch's checkpoint hid an earlier one that had more. | `rollback` 7106000399 at d15bcc54 |

## The choices

Only the chosen design was built. The others were rejected on paper, for the reasons given.

**Who merges.** The library could have gone on merging, with all its sources on the primary. It would then need the released names at each opening, up to 5 MiB, and every library in another language would need the merge,
the joining of fragments and the leftovers. In the shelf they are written once. The library's part went from 712 lines to 387, and `src/spool` grew from 1,163 to 2,809 with the facts. So this deleted a protocol, and added code on balance.

**Which way spools travel.** The link was the obvious way between the two nodes. But a spare has no link, nor has a node that has lost its side, and a link that stays cut is one of the two failures that leave spools.
Bulk on the link would also delay the log. So every machine calls the primary's application port, under a key derived from the pair's. Those who could reach a machine's spool before used the same network.
Heartbeats carry a digest of each node's spools, so a pair without any makes no call, and equal digests are the proof of two copies.

**A copy is fetched into memory,** and then written like a spool of the node's own. Writing each piece as it came would save memory. But then a primary with a full disk could not serve the standby's spool, which the library used to read directly.
The memory counts against `receive_memory`.

**A release takes two facts.** With one, a primary would remove its file for a release that its successor never gets, and the successor would tell a deposed owner that it had failed. That loses the batch. The other way out is to
call every doubtful release a success, which is what version 1 did, and is the repeat that we set out to mend. So nobody acts on `SpoolReleased` until `ReleasesSettled` says that it has passed the gate, and only settled releases are passed on in a spool.
The log also keeps each reader's last release, so a deposed owner gets an exact answer from any later primary.

**It is no numbered request.** A numbered one must be carried out before the next, so one that a mate of version 1 could not read would have stopped the live traffic behind it.

**Names, and not places.** An earlier attempt inferred names from a cursor, and [lost a message](bug-refused-release-succeeds.md): a cursor also passes blocks that cannot be read. The same trap lies in "this spool has been read".
That fact therefore names an *edition*, the spool's id with the set of blocks that could be read. A sound copy on another machine outlives the release of a damaged one, and gives the rest. The cursor file stays, but only follows the log, for `hitless spool`.

**Forks.** We meant to detect them by the WAL's marks, as a follower does. But the later copy may be part of a corrupt WAL, which has lost those. Its first fact still says when the lineage was last resumed.
So any resumption between two copies counts as a fork. That may give a checkpoint which is merely old, as a late spool always could.

**Room.** A spool is not written if it would leave less than three times the state plus 64 MiB. One that comes from the WAL is exempt, because it frees those segments, and so is a node that is leaving.
We had rejected this, since [refusing to write risks the messages](bug-failed-wal-eats-the-room.md). It no longer does while there is a mate, and without one the spool can be read at once, which a written one could not.

**A disk that hangs** is turned into one that fails, by a second thread and a deadline of 5 s. The deadline doubles each time that a call comes back late, or a very slow disk would begin its spool anew for ever.

## What we got wrong

- **Delivering a spare's spool by itself made a harmless file harmful.** Every `reclaim` under load leaves a provisional spool on the spare. It used to lie there. Now it would have been delivered when the lineage ended, perhaps months later, when
  nobody remembers its names. The primary therefore tells the spare to remove it once the pair is protected, unless a WAL has been resumed since.
- **A release first waited while the mate was of version 1.** In `upgrade-spool` a lone new primary offered a spool, the old mate returned, and the release hung until that was upgraded. An application that blocks on it would have stopped. It now fails at once.
- **The same run said "protected" for 60 ms with a spool on one disk.** A restarted node had not read its folder yet, and so had the digest of none. That is now a flaw too.
- **The operator's removal was undone by the mate,** which copied the spool back. It now leaves a note, which becomes a release. A removal on a spare stays local: the former runbook had operators remove it there once they had carried it over.
- **The simulator hardly tested any of this.** In 2,000 seeds of `multiple` and `spares`, 98 released a message and none had a release fail. It also counted a message as dealt with when its release was *asked*. Now a failed one is owed again,
  a recorded one may not come again, and the class `spools` strikes within 3 ms of a release or a copy. Of 5,000 seeds, 2,760 then released a message and 93 had a release fail.
  One seed failed. A primary with no file of its own was never inspected, so it never gave up a copy whose sender had gone, and fetched no other.
- **A leftover of fragments counted as a spool on one disk.** Beside a mate of version 1 the pair then stayed unprotected, with no spool in sight.
- **A leftover had no cursor.** Version 1 knows one by a cursor past its end, so after a rollback it listed an empty spool that nobody could release. `upgrade-spool` found that.

## Measured

One association left 100,000 messages of 600 bytes, a file of 63 MB. A Python program read them over Unix sockets, and released each 1,000. The runs alternated, on four cores of a busy machine.

| | d15bcc54 | now |
| --- | --- | --- |
| reading and releasing all | 0.81, 0.82, 0.82 s | 0.98, 0.81, 0.78 s |
| the median release | 3.4, 3.6, 3.8 ms | 3.1, 2.4, 2.2 ms |
| from one disk to both | never | 0.6 to 0.8 s |
| an echo with d15bcc54's library, told of the spool by the standby | | worst wait 14 and 20 ms |
| the same, told by a lone primary | | 1,004 ms, once |

`late-spare` delivered all 11,980 messages of that run's spool. Under the full load of `upgrade-spool`, on four cores, 15 MB each way once took 6 s. We suspect that the primary's limit on reading applications slowed the calls, and did not look further.
2,000 seeds of `rollback` reached a fork 22 times.

## What is left

Releases outlast their lineage only in its spools, and are [bounded](releases-are-kept.md): see [the limits](../src/README.md#limits-of-the-spool). A library of version 1 can be told of a spool only by a refusal, which keeps it from that node for a second.
A standby does that if there is one. A switchover now breaks off a reading, which only the loss of a machine did before: what was not released is announced again.
