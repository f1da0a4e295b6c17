# The library doubts by default

After a silence, the library gives out nothing that it has buffered until a primary has confirmed its ownership. If the lineage has ended meanwhile, it drops those messages only on the pair's word that it has kept them.
A release that no gateway has answered is recorded again in the next lineage, and succeeds only then.

## The problem

Random overlapping faults on 2.0.1 showed two repeats with all disks intact.

- An owner was paused while its lineage ended. Its twin read the spool and released it. The owner woke and got 411 to 469 of those messages again, unflagged, in 3 of 3 runs. Its `Receive` ran before the library had read anything.
- A release was asked while both gateways were down. At the lineage's end the library called it held, and the successor got all 400 messages again, in 3 of 3 runs.

In both, the library took its own memory for the truth.

## Buffered messages

| option | outcome |
| --- | --- |
| Flag them after a silence. | It keeps the promise of a flag, but a confirmed release still comes again. It is what remains if the pair has kept nothing. |
| Take any `Role` as a confirmation. | Rejected. A `Role` may have waited in the socket, and it passes no gate. When a machine with both the primary and the owner is paused, the stale primary would confirm the stale owner. |
| Hang up after a pause, so that every answer is fresh. | Rejected. The gateway counts a closed connection as a crash, against the messages in hand. |
| Wait for `Attached` or `Verified`, in answer to a question that was asked after the silence. | Chosen. Both pass the gate. A takeover needs an `Attach` anyway, so it costs no round trip. |
| At a lineage's end, always leave them to the spool. | Rejected. They are the last copies if both disks are lost, or without `wal.always`. |
| Leave them to the spool if another instance has owned the next lineage. | Rejected for the same reason. That is no evidence of a copy. |
| Ask how far the pair has kept that lineage. | Chosen. The measure is what the copy had *offered*. Its last delivery would not do, since a message that arrives later can overtake those that are not offered yet. |

The silence is ten pings, after which a twin may have the mailbox. `silence_timeout`, at 500 ms, would have left 400 ms open. A needless doubt costs one round trip.
What the application has already received cannot be held back, so a paused owner and its twin can still share one batch.

## Releases

A release that was sent and not answered may be in the ended lineage's log. To call it failed could lose messages, since a program that acts only after a release would drop its batch. To call it held was the bug.
A third outcome, "unknown", would have broken those programs too. Only to record it again gives a true answer.

My first plan sent it again as the next lineage's owner. That leaves it open for ever if a twin wins that lineage. So the gateway records a carried release from any instance.

At first every release that was never sent failed. The simulator then showed a program that releases without waiting get those messages again, so they are carried too.
Only one that waited for a commit which was written off fails, without effect. That commit may have held all that came of the messages, and to wait for a new one would hang a program that is blocked in the release.
While testing I found that a caller who tried again after such a failure, and after the next `Spooled`, was told yes for an empty release. It is now told that it failed.

## A spool that waits

The application is told by an event of its own, `SpoolWaits`. `Refused` would have reached older programs' logs too, but a program may rightly exit on that, and live traffic must go on.
