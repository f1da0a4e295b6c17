# `hitless exec`: a read is finished by its answer, and not by a rest alone

[Receipts](exec-receipts.md) have replaced what this entry decides about which messages are finished, set aside or forwarded again.

**Decision.** A message stays with the pair until the program has rested and has written as many messages as it has read. If the program ends first, the message is set aside by name.
One that must leave the receive window before that is parked with the pair, and is no longer written off.

## The problem

[Output commit](exec-output-commit.md) finished every read at the next rest. But a program also rests while its workers sleep over a queue, or while a request waits for a timer.
[Six kills of such a server](bug-exec-sleeping-threads.md) lost 61 messages, and the successors could only count them. A program that never rested lost whatever it had held for over a second.

## Which reads are unanswered

The count of missing writes says how many, and not which. The last two of these rules were built. The others failed on paper, each for a program that is now a case of `test_unanswered.py`.

| keep | what is wrong with it |
| --- | --- |
| the last so many reads | One request is put by, and later ones are answered. It names the latest, and loses the right one. |
| the reads of each step that lacked a write | With a timer for every request, most steps have one read and one write, though for different messages. |
| both | If every tenth request waits for a timer, a late answer cancels the wrong step. |
| all since the program last owed nothing | It is safe. But after one unroutable message, an STP would have every later one set aside. |
| each batch until it is answered under all three orders, and then for three times its wait (f8fff9f5) | An independent test lost 2 to 8 requests at each kill behind a backend with random delays: just the slow ones. |
| **all since it last owed nothing, for up to 30 s or 16,384 reads; the three orders beyond that, and for a program that has shown that it answers at once** | It sets aside far more than was held. |

These are single kills at about 400 messages a second, after 300 messages.

| program | unanswered, and all listed | set aside |
| --- | --- | --- |
| four workers that sleep for 20 ms, overloaded | 155 | 299 |
| a timer of 200 ms for each | 74 | 300 |
| a timer for every tenth | 19 | 299 |
| one request put by, beside a process that spins | 1 | 298 |

We first took any batch with as many writes as reads for one that was answered at once. But timers of 20 ms kept in step with messages that came every 2 ms, and a slow request was lost. A program must now first show the habit.

A server whose every write has gone to a peer that was owed one is also counted for each association. The library notes the step of each read, so a thread that answers and then reads again is known to have answered.
Three such threads that always slept over a message had 9 set aside at a kill, where it had been about 65.

osmo-stp with 60 associations at 20,000 uneven messages a second had none set aside in 25 kills, 8 restarts and 2 power cuts. M3UA's upkeep counts neither as a read nor as a write.

## Sleepers

Counting fails for a program that writes several messages for one. So the sidecar also reads `/proc/TID/syscall` at each rest, and remembers the kind of wait in which each thread is idle.
A worker that waited on a futex and now sleeps, or a loop that had no deadline and now has one, holds the batch that woke it and up to 1,024 reads behind it. After 10 s the new wait counts as idle, or a thread for heartbeats would hold reads for ever.

To interpose libc's sleeps was the other way. It misses runtimes that call `futex` themselves, and Python's own lock would mark every thread as a worker. It was not built.
The first version took a running thread for an idle one. A loop that sleeps for 2 ms between parts then lost its request once in a few runs. A runner now voids the rest.

## Parking

An association is consumed in its order, so one held request would close its receive window. After 1 s, or 100 ms with 32 KiB behind it, the request goes to [the pair's set-aside messages](pair-holds-set-aside.md), hidden while this sidecar is the owner, and is withdrawn when it is answered.
Diameter's open requests go the same way after 30 s or 2 s.

A program that only listens would have every message parked. So answers are no longer expected once 32,768 messages or 16 MiB are parked, or 1,024 have waited for 30 s, until the program answers again for a second. `--one-way` says so from the start.

## An exit

An exit with a status of zero finished all reads if there were as many writes. Two writes for the first of two messages thus dropped the second. It now finishes them only if there is one, or if the last 16 writes have each answered a read.

## Effects that cannot be seen

With a shared mapping, a read may have its effect before any commit, so the death of the machine repeated the last 5 ms. A successor could set aside all that the gateway had offered to its predecessor. But that includes all that arrived while the death went unnoticed.
So the mark goes first: the program is given a message only when the pair has put it in doubt. That costs a round trip for each batch. 15 kills of the sidecar then entered nothing twice, and set aside 45 messages each, most of them from the successor's backlog.

## A planned restart

Signaling messages were taken to stand alone, so an answer of many was cut after 30 ms of silence, unseen. A write that answers no read now counts as a part in every protocol. The request is set aside if a sleeper holds it, and the association is named in any case.
A signaling association is no longer shut down for a peer that is slow, since its unfinished reads are set aside. [What is left](limits.md#a-program-holds-a-message-and-shows-no-sign-of-it) cannot be known from outside.
