# Two copies of a lost lineage

**Decision.** What was left of an ended lineage was delivered among the application's ordinary events. Messages that might lie behind a hole
were taken from only one copy, the one with the last word. That kept their order, but had to guess what had been consumed.

This design was replaced by [the spool](spool.md). It is last in the tree at `4f1461a`.

**The problem.** After several failures both machines can come back with a copy of a lineage that has ended, in either
order and minutes apart. Each is a piece of the true history, perhaps with its oldest deliveries missing, perhaps with a
tail that nobody replicated, and with SACKed messages that wait behind a lost one. Two seeds in 100,000 had shown a late
message out of stream order. Two million seeds of the same code failed 46 times, in about a dozen ways.

**The rule.** Passing on a message that may lie behind a hole gives the hole up. So such a message is taken only from the
copy that has the *last word*, and its association then takes no message from any other. Everything else is common
history, and is read once, by number. `client/core/history.h` holds the rule, and
the protocol says who has the last word.

Three things count as "behind a hole", and each used to be treated in its own way:

| | before | how it failed |
| --- | --- | --- |
| what a salvaging node releases when it closes an association | released by a primary that knew of no successor, never by a standby | the standby lost SACKed messages even when its mate had plainly nothing |
| what follows the missing part of a WAL that was still filling | the gap counted as committed | the library's cursor passed deliveries that the other copy had (seed 29905) |
| a deposed primary's unreplicated tail | handed over, and repeated later if the successor's copy came | it had closed an association and skipped a message (19399), or opened one under an id that the successor had given to another peer (269190) |

To find the tail, the primary notes in its log how far each mailbox is committed (`node/settlement.h`). The note rides on
a turn that has facts anyway, so it is a batch late, and it is brought up to date when the term ends.

## What was considered

**Stop working while nothing can be committed.** That shortens the tail to the time that suspicion takes, and so only makes
the fault rarer. A paused primary also reads its queued packets before it learns anything. Not built.

**Name each message by its stream and TSN, and let the library keep a mark for each stream.** This needs no epochs at all.
But a waiting message grows from 32 to 40 bytes, unordered messages need a set, a new instance has no marks, and it would
only turn a wrong order into a loss: it does not say when a hole may be given up. Not built.

**Cut the tail only when the arbiter has shown a successor.** Built first. An arbiter that is wiped while the primary is cut
off shows nothing, and a million seeds of multiple faults still had several messages out of order or crossed. Now a primary
that had a standby assumes that it may have had a successor.

**Cut every tail.** In a WAL the mark is a batch late, so the last acknowledged messages would go with it. A tail of
nothing but messages is in stream order, and stands unless a successor is known.

## What no rule can do

A copy holds message 3 but not 2, and its mate is silent. If the mate is gone for good, 3 should be given. If it comes back
with 2, it should not have been. The two cases look alike until the mate returns, and service cannot wait for that. So:

- State that was shared with the mate keeps 3 back, and the association's `Down` says that messages may be missing. If the
  mate returns with its copy, nothing is lost. If it returns empty, 3 is.
- A lone primary's state gives 3. That is wrong only if the WAL is an old one and the arbiter has forgotten so. Message 2
  is then dropped when it comes, and the order still holds.

Stream order alone does not force that loss: once the mate has come back empty, 2 is gone, and 3 could follow with a notice. It is forced
by having to decide first. A mate that shows itself before the copy is read costs nothing. For one that is later, each choice is wrong in one history:

| | the mate returns with 2 | it returns empty, or never |
| --- | --- | --- |
| give 3 | 2 is lost, although no copy of it was destroyed | right |
| **keep 3 back** | right | 3 is lost, with 2, and with a notice |
| wait for the mate | right | no service until it returns |
| carry 3 through the next lineage | right | 3 comes hours after its association's `Down`, or never |

Only the first breaks a promise that could have been kept. The last needs a second, replicated store with its own limits, to deliver a
message that lies behind a lost one in an association that has been reported as incomplete. We have not built it.

## Wrong guesses

- I asked the follower what it held before the turn's batch was sealed, and so marked every tail as committed. The directed
  tests wrote their own marks and passed; the simulator's failures hardly changed. There is now a test through two real nodes.
- The last word was first decided anew at each attachment. A copy read once without it and once with it gave an `Up` whose
  `Down` had already been thrown away.
