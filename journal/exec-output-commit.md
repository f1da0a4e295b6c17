# `hitless exec`: commit when the whole program rests

**The problem.** A socket has no commit. The sidecar counted a message as consumed when the program had read it, and made each `send` wait for the pair. So osmo-stp relayed 2,400 messages a second against a rating of 30,000,
and 100 kills at 2,000 a second lost 289 messages. Fourteen known losses came of guesses about when a program has finished, and each patch added a timer or a flag to one class of 120 methods.

## The options

A prototype compared them first, on four cores of a busy virtual machine, with osmo-stp and 60 associations.

| design | messages a second | lost |
| --- | --- | --- |
| Each send waits (1.0.0) | 2,300 to 2,600 | 289 in 100 kills |
| No send waits (`--write-behind`) | 91,000 to 92,000 | 213 in 100 kills, 91 in 10 power cuts |
| Commit when a thread comes back to wait | not built | osmo-stp held unwritten messages at 44 to 73% of its polls, and freeDiameterd's readers at over 99.9% |
| **Hold input back, and commit when all threads rest** | 80,000 to 84,000 | none in 230 deaths |
| The same with rings in shared memory | not built | They could save only 5 to 15 µs a message, and `poll` and `fork` would need imitating. |

The first two are in the history at d15bcc54. The prototype alone was worse than 1.0.0 for three kinds of program. An echo with a ledger in stdio repeated 80 entries in 20 kills. freeDiameterd lost 83 answers in 10 planned restarts.
And an answer that a timer paces could end unseen. So the design has more parts than the prototype, and became the default only with all of them.

## The design

**A clean commit** has the reads and writes between two rests. The program is fed for 0.5 ms or one batch, and then given nothing until the kernel says that every thread sleeps and each reader is back at its wait.
That look counts only if the next poll brings nothing, since a program also sleeps when it waits for the sidecar. At a death, all since the last commit is dropped.

**A doubtful commit** sends the writes, and marks the reads in their associations' checkpoints without consuming them. A successor [sets those aside](exec-set-aside.md). One mechanism serves every case in which output cannot wait:
an outside effect, a message read in pieces, a step that is too large for one commit, a thread that sleeps over its message, a program that never rests, and a full peer.

**The marks are not in the application's checkpoint,** as they were in the prototype. That holds 4,000 associations at most, and would be written whole for each effect.

**Open Diameter requests are the same mark.** To copy them into the checkpoint, as first planned, would have held 32 requests of 248 bytes. Instead a request stays unconsumed until its answer is committed, and the mark says which of the later messages are finished.
One that was open during an outside effect is set aside and not repeated, though it has the T flag to excuse it: few servers look for duplicates.

**The batch adapts.** The prototype fed up to 2,048 messages. A successor with a ledger would take its whole backlog in one step, and a kill then sets all of it aside. The batch now starts at 3, doubles with each clean step that it has limited,
and halves with each step that needed a doubtful commit.

**Each write bears a number from one counter in shared memory.** The sidecar reads the sockets one after another. Without the number it could commit a later write to one peer and miss an earlier one to another, which that peer could learn of.

**Credit.** An effect must not wait for a stuck peer, so a send may return only if the gateway is sure to take it. Each association has 64 KiB of credit, renewed while the gateway has room, and a commit borrows the library's reserve for what was sent on credit.
If even that is too small, the checkpoint says that the association lacks writes, and a successor aborts it. A first idea was to let the library plug its socket by itself. But the sidecar must read the writes before the plug and not the plug, and cannot tell them apart in time. So the library asks.

**An exit is a commit,** since the parent learns of it. With a status of zero it is clean, and otherwise doubtful. The library reports it: a wrapper script turns a signal into an ordinary status.
A process that has read or sent, and ends without that report, is a death. Without this, the rest of a lingering wrapper would pass for the rest of the program.

**A planned restart** stops feeding and waits for a rest, as before also for as many writes as reads. `--rest-for` is gone: after a message that may be a part of an answer, the silence must last a quarter of `--finish-within`, up to a second.
That is 250 ms by default where it was 30, and signaling protocols keep the 30. The overtime is gone: a stuck peer is cut off in the last quarter.

## Measurements

`drill/exec_bench/bench.py`, with the WALs on one disk and messages of 248 bytes. All processes shared four to eight cores of a virtual machine whose other cores and disk were busy, so the rates are floors and the latencies ceilings. Each figure is one run.

| | 1.0.0 | output commit |
| --- | --- | --- |
| osmo-stp, 60 associations, messages a second | 925 on four cores; 1,850 on a quieter day | 70,600 and 75,600 on four, 78,600 on five, 86,000 on eight. It and the sidecar each take 10 µs a message. |
| the same at 30,000 a second, p50 / p99 | | 5.8 / 19, 6.4 / 13, 8.2 / 17 and 9.1 / 17 ms |
| the same, uneven, through 100 kills, 8 power cuts and 30 restarts | 289 lost in 100 kills at 2,000 a second | none lost, repeated, reordered or set aside. The longest gap was 0.3 s. |
| osmo-stp, 2,000 associations, offered 30,000 a second | | 28,400 on eight cores, so the queue grew, to a p99 of 387 ms. The program took 32 µs a message. |
| the same through 3 kills and 2 restarts | | none lost or set aside. A succession took 2.4 to 2.6 s. |
| freeDiameterd, 60 peers, messages a second | 9,900 | 11,400 |
| the same at 5,000 a second, p50 / p99 | 9.6 / 27 ms | 22 / 55, 26 / 121 and 40 / 71 ms |
| the same through 11 kills and 11 restarts | | every request answered; 489 marked repeats, all after kills |
| an echo that enters each message in a file, messages a second | 641 | 701 in the next run, and 1,140 in another |
| the same through 30 kills by `write`, 20 by stdio and 20 by TCP | | none entered twice. 140 were set aside, among them all 66 without an answer. |

The aims were 100,000 a second with 60 associations, and a p99 under 10 ms with 2,000. Both are missed. The program idles while the sidecar looks and commits, and with 2,000 sockets each of its polls is dear.
A run with 2,000 associations on five cores overloaded them. The gateway switched over, the waiting twin took the place of the living one, and data paused for 7.6 s. Nothing was lost.

**Threads make a rest dear.** Each look reads one file in `/proc` for each of freeDiameterd's 198 threads, and input waits meanwhile. That doubled its latency and the sidecar's CPU time.

## What failed

- Writes were counted against reads as they were collected. A relay's write is often collected before the read on another socket, and the count does not go below zero. So osmo-stp always seemed to owe answers, and each planned restart took 1.3 s. Reads are now counted first.
- A process first told the sidecar of itself by a call that waited. Its first send then blocked while the sidecar was stopped. It now only leaves word.
- A successor had no credit on an association whose queue was full, so it could not answer its replay, though that answer goes to nobody. The association was aborted. A replay now has credit for one write at a time.
- Reads were first written off by the clock alone. A program that was stopped or dumped its core for a second then lost its last batch. They now age only while it goes on reading, or has nothing left to read.
- A wait for the pair first used up none of the time for which input is held. So a thread that sent and wrote to a file without pause starved the readers for good, as the drill's `--exec` showed. The hold now ends as any other does.
- To learn the pace of an answer from the gap between two writes missed the first gap, which is where a restart most often falls.

## What no design removes

That was claimed too soon: see [the later design](exec-unanswered-reads.md).

In each case two programs make the same system calls, so the sidecar must treat them alike.

| it sees | the one | the other | what is done |
| --- | --- | --- | --- |
| It rests, has written less than it has read, and dies. | needed to answer nothing | holds a request on a timer | The read is consumed, or no program that only listens could ever commit. The successor reports `reads_unanswered`. Diameter says which is which, and loses nothing. |
| It never rests. | has finished long ago, and a thread spins | still holds the message | Unconsumed reads fill the receive window, so after 1 s they count as finished, or after 100 ms if they hold up 32 KiB. They are counted as `reads_written_off`. |
| It still writes when a restart's time is up. | streams for ever | is in the middle of an answer | If the writes are frequent or a thread is at work, the association is shut down. Otherwise that is logged and counted as `answers_maybe_cut`. A signaling protocol's messages stand alone, so there nothing is done. |
| It reads a piece, writes, and dies. | has relayed the piece | has sent a heartbeat | The message is set aside. |
