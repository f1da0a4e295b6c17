# Workers yield before their shares change

When a worker comes or goes, the gateway first asks the others to yield. Each does so once it has consumed every event that may have caused a send outside a commit, and only then do the shares change.
An answer goes to the worker that asked.

## The problem

[A new generation](workers.md) deposed all workers at once. A healthy one that had answered a message by a plain send, and had not committed yet, got the message again and answered twice.
`test_workers_that_come_and_go_repeat_no_plain_send_of_another` shows it with real processes: against version 1.0.0 the 24th echo was a repeat of the 16th. Now all 600 come once, in order, through ten visits.

## Options

| design | result |
| --- | --- |
| Hold each plain send until the next commit | Exact even through a crash. But a worker that waits for an answer or an acceptance before it commits would wait for ever. Not built. |
| Move only the associations that must move | It needs no deadline. But it needs a replicated owner for each association, which a mate of 1.0.0 cannot follow, and new events in every application. Not built. |
| **Ask, and then change all shares as before** | Two frames, and no new fact or event. |

`Yield` has a place in the stream of requests. What is before it takes effect, and what follows is dropped and comes back as never sent. So the library refuses nothing new, and needs no new state of ownership.
It only stops handing out deliveries, so that a busy worker reaches a point at which it has consumed its causes. A worker that sends only in commits yields at once, from the library's thread.

A new primary knows of no request to yield, and asks again. It waits for a seated worker that has not resumed yet, since that one may have work in hand.

## Costs

A change takes one more round trip, and the workers that have yielded wait for the slowest, for up to 1 s.

We first overruled a worker after that second, so that a dead worker's share would not wait for a hung one. That kept the repeat for every worker with a slow backend. Now the change is postponed, and the others go on.
The library cannot know which event caused a send, so a worker that always has some event in hand never yields. Three things keep that from becoming an outage.

- A new worker takes a vacant seat at once, by the fact `SeatPassed`, which changes no other share. A supervisor's restart therefore ends the wait.
- The library holds deliveries back only while the application still consumes. One that needs a later message to finish gets it after a second.
- The waiting share shows in the age of the oldest unconsumed message, and `stuck_after_ms` replaces a worker that hangs.

The simulator's worker never consumes a `PathChanged` by itself, and so held a newcomer up for good (`disks` seed 168 at c20f3c45). Real programs may do the same.
So at first a notice no longer counted as a cause after the second, once the program had gone on to receive. That left a repeat for a program which works on a notice for longer. An `Answered` never counted at all.

The rule now has no exception: **no event that may have caused a plain request is unconsumed when its worker yields.** `AnsweredNotice.*` are the tests.

| what to do with a notice that the program leaves | result |
| --- | --- |
| Give it again | The repeat. |
| Have the library consume every kind | A program that meant to answer an `Up` or to store a `SendFailed` in a later commit drops that work at `Deposed`, as it is told to. The repeat would become a loss. |
| Wait for every kind | A worker with no association has no reason to commit, so one `Answered` would keep it from ever taking over a share. |
| Wait, but have the library consume `Answered` and `PathChanged` (cf17f64e) | We argued that any commit consumes an `Answered` anyway. But a worker may make no commit until it acts on it. |
| **The same, but `Answered` only for a worker with no association** | Its commit could send nothing. The next `Resumed` says how the addresses stand. |

The wait for the other notices is a limit. Take a worker that has received one, has sent plainly, and goes on without consuming it.

1. The send was its answer, and it will consume the notice with the association's next message.
2. The send had another cause, and it will answer the notice in a commit when its backend replies.

The library sees the same calls. If the association moves and the notice comes again, the first history repeats a send. If it moves without, the second loses the answer. So it cannot move.
The gateway logs `worker_holds_up_change`. A design that moved single associations would wait only with that one, at the price in the table of options above.

The others need not wait with it. `Resumed` promises a worker the associations that leave one remainder, and programs compute with that. So no worker can hold two seats, and the number of seats cannot change under one that has not yielded.
The workers that can yield therefore take turns at a vacant seat (`Relief`), by two `SeatPassed` facts, which a mate of 2.0.0 reads. Each turn lasts 0.5 s, and costs one worker a `Deposed` and a `Resumed`. None is taken while no message waits there.
The seat with the oldest message first had the turn. With a stuck peer in every share that starved the other seats, so they now go round.

If no worker can yield, the vacant share still waits. To give it to one as `Up` events would hide its checkpoints from a program that takes `Up` for a new association, and would break that promise. `KnownBugThatLeavesAnEvent*` is the test.
The library of 1.0.0 cannot yield, and is deposed as before.

## Answers

An `Answered` carries its asker, and the mailbox keeps the asker of each handshake that is under way. We first meant to route a failed connect by its association's id alone. But workers start together, connect
at their first `Resumed`, and use the same contexts, so a change of shares during a handshake is the usual case. The gateway also skips ids before a worker's connect, so that the association falls in that worker's share.
