# `hitless exec`: a program that is killed often, and a long backlog

**Decision.** A `SIGKILL` from outside makes no suspects of the last reads. A Diameter relay is not given the answers to forwards that it is about to repeat. And a successor is served while a long backlog is still coming.

## Kills

freeDiameterd, killed every second, stalled for 15 s and had harmless messages set aside. At 4,500 messages a second we could no longer show that. So these are single runs at 7,000 a second on three cores, which is more than they carry: 15 kills, each 0.4 to 0.6 s after a succession.

| | longest gap | set aside | unanswered, though listed |
| --- | --- | --- | --- |
| before | 12.3 s | 3,563 | 14 |
| a kill from outside blames no message | 3.2 s | 883 | 0 |
| and superseded answers are dropped, and the answer to a forward is never in doubt | 0.6 s | 0 | 0 |

- **Suspects.** Two deaths over the same messages made each of them a suspect, to be given alone. A successor with a backlog is always still at its predecessor's messages. Now a death counts only if a message could have caused it: any end but `SIGKILL`, a `SIGKILL` that the filter saw the program send, one while `oom_kill` has grown, or one after a second without a read.
  To give suspects in batches that double was the other way. It would take up to eleven deaths to find a deadly message, in place of three.
- **Old answers.** Each life forwards the open requests again, and the next life gets those answers. freeDiameterd logs about 18 lines for each that it discards, and a life then read only 400 to 700 messages.
  They could be passed off as answers to the new forwards. But an answer does not name its client, and two clients may use one end-to-end identifier. To drop it is safe even then.

## The backlog

The gateway's answers to `listen` and `connect` come behind all that is in the mailbox, and a successor was given its associations only after them. Each turn of a replay also took in a whole batch of the backlog, and serving began by queueing all of it.

After 16,384 events, a listener is now offered its associations at once, and a `connect` its peer's only one. With several it still waits, since the choice depends on which have ended. Replays get nine tenths of the time, and the backlog is queued in parts.
The sidecar still takes the whole backlog into its memory: to stop reading would hold every association up behind one that the program does not read.

It gained less than we had hoped. These are single runs of osmo-stp with 2,000 associations, from its start until it served, on four cores that the pair and the peers shared. We did not repeat the 9 million messages that had taken over a minute.

| backlog | before | after |
| --- | --- | --- |
| 1 million | 2.5 s | 2.6 s |
| 2.7 to 3.0 million | 5.6 s | 5.6 and 4.4 s |

**A further attempt, not kept.** The sidecar took nothing at all from the gateway while replays made progress. Behind 1.6 million messages, on three busy cores, osmo-stp served after 3.2 and 3.9 s, against 3.8 and 3.9 s without the change. With almost no backlog it took 2.0 s.
To leave the backlog with the pair after that would bound the memory. But the gateway lets a quiet peer overtake only a *flood*, and a backlog that is spread evenly is none. A new peer's first message, or the answer to a `connect`, would then wait until the program had read it all, which took over a minute here. So this still needs a gateway that delivers by association.
