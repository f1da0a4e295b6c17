# `hitless exec`: the open bugs, and what was tried for each

**Decision.** None of these changes is kept. Nearly each mends its bug, and breaks a program that makes the same calls and means the opposite.
In each bug that stays, the message is [retained](bug-exec-inference-destroys.md) or set aside.

Each change was built behind a switch of its own at 39f4c019, and run once on four busy cores. The tests are in `tests/exec_pair`, and the rates are from `drill/exec_bench`.

| bug | change | what it mended | what it broke |
| --- | --- | --- | --- |
| K1: after a first late answer, the held request is only retained. | Also suspect the read that follows one which was passed over. | The held request was set aside. | For 12 ignored messages, 38 and 47 were set aside, where the manual promises 24. A late answer that comes one read later is still missed. |
| K32: done messages are set aside. | Take each write for the answer to its thread's last read from the start, and suspect no latest reads. | `*_with_one_that_is_held` | A relay had 1,199 set aside for 12. K1 then needs no habit. |
| K32, for late answers | Suspect only the batches that lacked a write. | | Three programs with timers or a window had held requests that were only retained. |
| K32, for a runtime's timer | Look for no sleepers. | Nothing, since that thread is also at work. | Four tests had held messages that were only retained. |
| A request that was put by gets no answer. | Give a successor the unanswered reads. | Nothing, since that one had been parked by then. | Five programs answered 36 to 103 of 300 messages twice. |
| A kill sets aside a batch of a program with a mapping. | Mark at most three messages at a time. | `*_of_a_program_with_a_mapping` | It carried 1,608 messages/s, not 17,336, and messages waited 3.9 s. |
| K7: a hole in a long answer | Shut down every association that is still written to. | Three of its four tests. The fourth program has stopped writing. | A restart ended an ASP's link, an S1AP link, and two with heartbeats. |
| K50: an endless stream is shut down. | Shut none down. | `*_of_a_busy_program[stream]` | Three tests had a hole in an answer. |
| A deposed Diameter twin is ended at an effect. | Let it go on. | `*_that_no_request_has_caused` | It recorded a request that its successor had recorded. |
| An unwinding ends a dialled association. | Put off every close. | `*_that_was_dialled` | A tool that gave up a query left its association to its next run, which would take the late answer. |
| K39, K65: a successor takes the whole backlog. | Take at most 65,536 unread messages. | Behind 1.5 million, the sidecar took 141 MB, not 778. It served after 2.5 s, not 6.8, though a build ran beside the slower run. | A quiet peer's message waited 10.4 s behind 160,000 of others, not 0.3 s. So would a watchdog, or the answer to a `connect`. |
| K65: Go accepts slowly. | The agent confirms an option before it has set it. | 2,000 associations took 2.0 s, not 2.7. | A program is not told of an option that fails. |
| K66: the waits of a restart add up. | Halve `--finish-within` and `--stop-within`. | A restart took 2.3 s, not 3.3. | It halves the time that the manual gives a program to finish and to end, so we did not try it on others. |
| K33: SUA and S1AP are not replayed. | Replay them as M3UA and NGAP. | A bare ASP Up and S1 Setup reached the successor. | By reading: SUA's routing keys and S1AP's updates have other numbers, so replays would fail, and abort links that survive today. Each needs a dialect of its own. |
| K33: sequence numbers begin again. | Write an association's checkpoint at each read, as their place. | We measured only the cost: 17.6 and 18.7 µs a message in the sidecar, not 16.4 and 16.9. | 65,535 streams do not fit a checkpoint's 8 KiB. The gateway should pass each message's number instead. |
| K40: a hung program is not replaced. | Give its application `stuck_after_ms`. | The twin took over (`test_hung_program.py`). | As a default it would replace a program that waits for its backend, which sleeps in the same way. |

K39 needs a gateway that delivers by association, on the sidecar's demand.

Two more were built later, and run once:

| bug | change | result |
| --- | --- | --- |
| `epoll` sets no `EPOLLERR`. | An event names no descriptor, so follow every `epoll_ctl`, and find it by a hash of the event's data. | `*_epoll_reports_a_refused_*` passed. A socket in two epolls showed its error in only one, and one whose descriptor had been copied and closed showed none. A whole fix needs a copy of the kernel's tables, without locks. |
| K33: sequence numbers begin again. | Count the consumed messages of the first 256 streams in the checkpoint. | After a crash with one message held, the successor was told 1 where the peer had sent 2. After a planned restart it was still told 0, which we did not trace. The gateway stores no message's number, so to pass that changes the WAL and the protocol. |

## What has no fix

**A twin that wakes stores a record late.** It can be paused between our last look and its `write`, so only its store could refuse that. The message is set aside, and no successor reads it.

**freeDiameterd's 4 s.** A peer's thread adds a random wait before its first dial if it starts after the daemon has (`p_psm_th`). That is a race within the program, before any call that we see.
To answer `random()` for it [hid the wait](bug-exec-false-random.md), and would give every program the same identifiers.

**A program near its capacity** needs load / (capacity - load) seconds to make up for each second of a restart.

## Two tests that had become weaker

The five histories whose [unbound links](bug-exec-links-swapped.md) were once kept, and the [send that has returned](bug-exec-killed-sidecar-leaves-things.md) before the sidecar dies, are expected failures again.
The attempts for the first are in its entry. The second passes with `--fence-every-send`, with which osmo-stp carried under a tenth of the rated load.

## Leads

- **K4, a repeated line.** 1,800 more crashes of `test_ledger.py`'s `stdout-crash`, two runs side by side on two cores, repeated nothing. We read the fence and the marks for a way twice, and found none.
  A line of standard error would be held twice if the kernel restarted a write that the sidecar has answered. On Linux 7.3, 30,000 lines under a signal every 0.2 ms showed none.
- **Kamailio.** All 12 of its processes went with `hitless exec` in 5 of 5 kills, with `-DD`. The lead was older than [the fix](bug-exec-killed-sidecar-leaves-things.md). Without `-DD` it did not start in our rig, which we did not trace.
- **`exec-hurried` with seed 2** stalled for 5.1 s, and only towards one peer. Those 1,018 answers had waited up to 1.2 s for a restart when the next fault made that peer deaf, and came within 6 ms of its reading again. The rig excuses a deaf peer only for the fault in which a message began. No other message waited over 2.2 s.
- **`exec-hot` with seed 4 and `exec-mapped` with seed 5** stalled for at most 1.3 and 1.6 s in a minute each, so the 4.2 s stay untraced. On four busy cores they failed all the same, since the program had not caught up within 10 s, once and five times.
- **A forking server** whose children keep failing has all its reads kept for 72 hours, since nothing says which process had them. `drop --retained` takes those, and an alert comes at half of the room.

## The runs at 9439096a

The 154 cells of `test_shapes.py` and its Diameter twin also passed with the default times. osmo-stp carried 30,000 messages/s for 70 s, and bore 200 restarts and 200 kills with no ASP aborted and nothing lost, repeated or set aside.
But on four shared cores it fell behind amid those ends, as it had at 4cf92823, and messages waited up to 40 s. [An earlier run](testing-passes.md) had 1.3 s. On fourteen quiet cores the same run at 3cc522b9 waited at most 0.25 s. We did not compare the versions on four.
