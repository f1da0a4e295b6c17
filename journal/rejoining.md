# Keeping every copy, and rejoining by difference

**Decision.** A node keeps each copy of the state until a whole, later one has replaced it, or until it is in the spool. A standby that the primary drops
is only demoted, and catches up from its place in the log. Any other node that holds payloads lists them with digests, and the primary
sends only those that differ.

## The problem

At 4f1461a a node that lost its role threw its state away within 10 ms, and then took a whole snapshot. That had two costs.

- The primary's WAL had only begun to fill, so for seconds SACKed messages were in one process's memory alone. `link-then-power` lost 66,315 of them
  and `pause-then-kill` 90,177, with both disks intact.
- A pause of 300 ms with 4 GB held left the pair unprotected for about 30 s on a link of 1 Gbit/s. In `hiccup-then-crash` the next
  ordinary crash restarted all 2,000 associations.

## Demotion

The feed already kept each batch until it was acknowledged, so that a broken connection could resume. Demotion is little more than not
destroying it. The standby keeps its incarnation, because the state that the incarnation names is still there. `pair.pml` had always
allowed that. The limits that end a hopeless catch-up bound the kept log too.

A place in the log is good only in its own epoch. We considered keeping a history of branches, so that a place could be good across epochs.
But every new epoch has a new primary process, and the kept log died with the old one. There would be nothing to send from.

A node that is catching up used to leave as soon as its primary fell silent. It now stays, or a cut of every network would cost it its place. If the
silence lasts, it ends the lineage itself.

**What failed.** Two of 6,000 `multiple` seeds never regained redundancy. A paused follower woke to find, in one turn, a dismissal, the record that had
admitted it and the record that had dropped it. The change of role cleared the dismissal. A dismissal is about the log, and not about the role.

**What we nearly missed.** The alert for a flapping standby counted snapshots, so it would have gone silent. It now counts every catch-up.

## Who says what is valid

The plan was for the primary to know where each history had branched, to name what its predecessor had passed on, and to add a hash as a check.
That needs a bound for every queue at every takeover, carried through any number of epochs and through the WAL. It also needs a way
back for a range that fails the check.

We turned it round, as rsync does. The joiner lists ranges with their digests, and the primary names only those whose digests it finds in its own queues. No history is
needed, and no batch can fail. The same code serves a deposed primary, a restarted node, a long absence and an abandoned catch-up.

A range is useless if any of it has changed, and a queue changes at both ends. With ranges of one size, 2,000 send queues would each waste two ranges.
So ranges start at 1 KB at each end and double towards the middle, and the waste is no more than about what has changed.

## Moving, and not sharing

Sharing payloads would leave the old copy whole. But their counts are not atomic, and an old copy is freed, or spooled, on another thread. So payloads are moved.
The old and the new copy together always have everything, and the spool takes both.

That was true of bytes, and we took it to be true of messages. But a spool holds only whole messages, and a range may end between two fragments of one that waits behind a hole. Half-way through a rejoin
neither copy then had that message. One `rejoin` seed in 200,000 showed it (31069866 at 2de11f0). The old copy now keeps its own bytes of any message that reaches outside a range.

The same reasoning found a second case, which no seed had. A dropped standby has a message's first fragments, and the last one goes to a WAL that is still filling. The message is acknowledged, and
is whole only in the primary's memory. So a snapshot now sends the other fragments with the one that completes a message (`Snapshot::CompleteMessages`).

We first meant to drop whatever the old mailbox has behind a reused range, as it is past the branch. But a deposed primary may have assembled a message there
that its successor still holds as chunks. Those chunks are restated later, so for a moment the node would have given up its only copy. The gap is closed up instead.

## What the digest costs

Each figure is the time from a pause of 300 ms until the pair is protected again, so 0.3 s is the least possible. About 4 GB were held in 2,000 associations, behind a link of
1 Gbit/s, on virtual machines with 8 cores for the whole drill. Each run pauses the primary twice. A paused *standby* was back in 0.31 to 0.35 s, and behind holes in 0.39 to 0.84. The second marked run is left out of that.
A standby that was paused for 11 s, which outlasts the kept log, was back 0.48 s after it woke.

| the deposed primary, seconds | 500,000 unread of 8,000 bytes | 12 million unread of 250 bytes | 500,000 queued sends | 3 million chunks behind holes |
| --- | --- | --- | --- | --- |
| hash the bytes at the rejoin (cc1142c) | 3.65 (*) | 12.6 (**) | | |
| each payload has a checksum from birth (4ea372d) | 0.49, 0.51 | 2.12, 2.25 | | |
| the same, with prefetching (3a7115b) | | 1.15, 1.42 | 0.93, 0.99 | 0.47, 0.88 |
| each delivery has its size and checksum too (1df8088) | | 1.02, 1.14 | 0.56, 0.61 | |
| the old copy's windows are not kept up (b53c090) | 0.39, 0.40 | 0.90, 0.93 | | 0.42, 0.66 |

(*) One rejoin, during which the new primary was paused too. (**) The same, with the load at 195,000 messages/s while the queues filled. That was more than the
machine could carry: the standby was dropped before any fault, and two associations were aborted. The later runs fill at 75,000.

**Hashing the bytes** was the obvious design, and it would also find a bit that has flipped in memory. But both loops then read 4 GB of cold memory, which
takes seconds, so the cost still grows with the bytes held. A CRC taken when the payload is made costs four bytes, and is taken while the bytes are in the cache. We kept that.

**A wrong guess.** We expected 25 ns for each small message, and the first version took 147. All three passes (list, check, move) waited for memory, first for each payload's header and then
for the 512-byte nodes of `std::deque`. In a test without a network, listing 12 million messages went from 440 ms to 80, and checking them from 580 to 100. Moving them went only from 560 to about 450.
Most of that is charging each message to its association's window in the new copy. To be rid of it, a mailbox would have to be made of blocks that change hands whole, and
the old copy's totals would have to be adopted with them. We did not build that.

## Holes that fill during a catch-up

When 4 GB of holes filled at once, the peers sent faster than the link could carry, and the standby was dropped. Each attempt to catch up was then abandoned within about a second. One cause
was that a message which is assembled ahead of the snapshot had its chunks sent again, though the mate held them. Now the whole range around such a chunk is named at once.

That was not enough. The time unprotected after the holes filled went only from 13.2 s to 10.8, in one run each. We did not trace the rest. We think that the peers' own backlog
keeps the link full, as nothing slows them while the mate is out, and that chunks which are assembled between two attempts can no longer be reused.

## The checks

`tests/model/copies.pml` has these rules, and eight ways to break them. With a log of three entries it had 14 million states, so it has two, which is enough for all eight.

In the simulator's usual runs little is held, and only 2% of them reused a payload. The class `rejoin` holds much more, and about 13% of its runs do. Its first thousand seeds found
a bug in the reading of spools, where a partial copy knew an association by its id alone.
