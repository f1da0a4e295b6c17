# Keeping a program's effects behind its sends

**Decision.** Under `hitless exec` a seccomp filter stops every system call that could be seen from outside, and the sidecar lets it go on once the program's earlier reads and sends are safe.
A write to standard output or error is copied out of the program and returns at once, and is passed on after the commit. A program that can have effects without a call has every send wait.

## The problem

With output commit, `send` returns before the pair has the message, and a death undoes all since the last commit. That is sound only if nobody outside can have learnt of it.
A prototype fenced the calls that pass through the preloaded library. An echo that kept a ledger with `fputs` then repeated 80 entries in 20 kills, unreported, since libc's own writes never pass through a preloaded library.

## Options

Only the first of each group was built. The others were ruled out by thought.

| question | option | outcome |
| --- | --- | --- |
| How is a call stopped? | seccomp's user notification | Chosen. It outlasts `exec`, and reaches static children. |
| | `SECCOMP_RET_TRAP`, with a handler in the library | No round trip, but libc blocks all signals around `posix_spawn` and `pthread_create`, and a static child has no handler. Either is then killed. |
| | `ptrace` | It takes the place of a debugger, and stops the program for each signal. |
| Which calls? | all but a list of harmless ones | Chosen. A call that is newer than the list is an effect. |
| | a list of effects | Each omission would be a silent repeat. |
| How do the library's own calls pass? | a mark in the upper half of the descriptor | Chosen. The kernel ignores that half, and libc sets the first argument of every call anew. |
| | a mark in the unused sixth argument | It stays in its register, so libc's next `write` could pass with it. |
| | the caller's address | The filter is installed before the library is mapped. |
| Standard output | copy the bytes of the stopped call | Chosen. The descriptor stays what it was, so `isatty`, stdio's buffering and `JOURNAL_STREAM` do too. |
| | give the program pipes | The filter must stop those writes anyway, since a daemon puts a file on descriptor 1. |
| Which pipes are the program's own? | those that one of its processes reads, and the sidecar does not | Chosen. |
| | all that it has not inherited | That takes `/proc/1/fd/1`, or a pipe that it was sent, for its own. |

`close` and `shutdown` pass, as does taking input. They tell the other end nothing that the program's death would not.

## What it gains

`tests/exec_pair/test_ledger.py` with `LEDGER_KILLS=1000`: an echo that enters each message in a ledger is offered 2,000 a second, with at most 200 in flight. The three ran side by side on four cores.

| ledger by | messages | entered twice | cut short and not listed | set aside for each kill |
| --- | --- | --- | --- | --- |
| `write` | 73,835 | 0 | 0 | 1.9 |
| stdio | 73,328 | 0 | 0 | 1.9 |
| TCP | 73,224 | 0 | 0 | 1.9 |

The last column is the mean. An earlier run ended without a result, because the client library was rebuilt under it.

## What it costs

Microseconds for a call, while nothing is open, on two cores of a busy virtual machine. Three runs each, alternately.

| | without the filter | with it |
| --- | --- | --- |
| `read`, which the filter passes | 0.21 to 0.25 | 0.30 |
| `write` to a file, which the library marks | 0.52 to 0.69 | 0.75 to 0.82 |
| `fputs` and `fflush`, which go to the sidecar | 0.58 to 0.76 | 50 to 51 |

So the library's mark gains 50 µs for each `write` by itself. It is also used for pipes and eventfds that the sidecar has found to be the program's own, since threads wake each other so. Linux 6.6 can wake the sidecar on the caller's core, but Debian 12 has 6.1.

## Wrong guesses

**That a stopped call behaves as it would have.** It waits interruptibly until the sidecar has taken it. So with a handler that lacks `SA_RESTART`, `mkdir` or stdio's write to a file failed with `EINTR`, and stdio then drops its buffer.
`SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` closes only the later part of that window. The library therefore installs such handlers with `SA_RESTART`, behind one of its own that gives `EINTR` to the calls that Linux would have interrupted
(`exec/preload/signals.cc`, `test_calls_on_files_do_not_fail_under_a_storm_of_signals`). That needs to see that a call is about to be restarted, which only x86-64 shows.

**That the tests could watch a program as before.** Those that stop the sidecar hung, since the program's reply to the test is an effect. Their probes now write with the library's mark.

## Programs that the library cannot reach

A static or Go program ran with the kernel's SCTP, or failed to listen, while `hitless exec` said that it was the owner. Its ELF file now gets it refused before it takes the associations from a twin.
That cannot see behind a wrapper script, so the filter also stops each `socket` call, and the program is ended if that is for SCTP. The look at the file alone would miss wrappers; the filter alone would refuse a cold twin only when its turn came.

## A dead caller's call passed for an effect

The ledger by standard output failed once in a full run of the tests, with one message set aside where none should be. With twenty such tests side by side, 18 kills of 2,000 did that.
We first took it for a late sidecar that committed too soon. But each doubtful commit was its program's last, so it came with the kill.
The sidecar cannot read the descriptors or the memory of a caller that has just died, and took its write for an outside effect. It now asks the kernel whether the call still waits. None of 4,000 kills set a message aside after that.

## Holes that an independent test found

- Standard output was held like the log. A program that stored its messages there never learned of a broken pipe or a full disk, and its answers ran 4 MiB ahead of a slow reader. It is now an effect, unless it is the log's file. A log that has failed is no longer held.
- The sidecar's descendants all counted as the program's. After `server & exec hitless exec` one is not, and a write to it was repeated. A process must now bear the filter, and not descend from a child that the sidecar had at its start.
- To take input was thought to tell nothing. But a pipe that outlives the program shows how far it had come, and a relay lost 98 orders. Reads of inherited descriptors now wait for the earlier sends.
  The filter knows only their numbers, so a copy of one, or a named pipe, makes every send wait.

## Open5GS's AMF

The AMF logs eight lines for an Initial UE Message, each to standard error and to a file, and then answers. The next message's first line shows that this answer's `send` has returned. So each message needs one round trip to the pair, and no batch helps.
Our generator keeps 16 registrations with unknown GUTIs open, which the AMF answers with Identity Requests. It ran on four cores of a busy machine, 1,200 or 2,500 messages at a time.

| messages a second | WAL on a shared disk | WAL in memory |
| --- | --- | --- |
| over a local socket, with no sidecar | 9,683 | |
| 2.0.1 | 609, 605, 562 | 532, 647 |
| with [gathered syncs](gathering-syncs.md#a-thread-that-waits-says-so) | 469 | 532, 678 |
| **with `Hurry`, and a bell for held lines** | 611; and 77 in one run, whose cause we did not trace | 689, 664 |
| the same, with Linux 6.6's synchronous wake-up | 301, 595 | 555, 706 |

An effect behind a held line used to look once a millisecond whether that was written. The thread that writes it now rings. The synchronous wake-up gained nothing that we could see, and was removed.

**With the log file it is 6 to 7% of the rate over a local socket, and the target is half.** An earlier study had 35%, on a host where the AMF itself took 1.3 ms for a message. Here it takes 0.1, its 16 stopped writes take 0.55, and the round trip 0.75.
Half is within reach only if the program's own work takes as long as the other two. To hold writes to files and sockets, as those to standard error are held, would spare the round trip. It was not built: a program would be told that it has stored what it has not.

## Lines of the log go through shared memory

The 35% were another method, and no regression: run alike, 8d79fdb8 has 3 to 9% too. The AMF's eight lines for a message are the whole cost. With its log file each message waits for the pair. Without that file, each line still stopped in the filter.

So the library now posts a short write to standard error in a ring (`exec/posted_output.h`), with the value of `steps` as its mark. It also stands in front of `fputs`, `fwrite` and `fprintf`, since stdio's own writes never pass it.
The filter stays behind all of that. A write that is too long, or finds the ring full or in use, stops there as before, and the sidecar empties the ring before it looks at any call.

The generator sends NG Setup and then 4,000 such Initial UE Messages, or 1,000 with the log file, and checks each answer. The local socket is a Unix one behind a preloaded shim, since that kernel has no SCTP.
These are messages a second with 256 open, under `hitless exec` and then over the local socket, on four or six cores of a busy Xeon with one shared disk. Standard error is a file. Each run lasts about a second, and none is left out but a first series with the log file, which counted the AMF's own repeats as answers.

| the AMF logs to | 8d79fdb8 | before this change | after it |
| --- | --- | --- | --- |
| standard error | 2,868 of 8,948; 2,270 of 8,304; 2,256 of 6,048 | 2,577 of 11,298 | **10,797 of 10,676; 7,911 of 9,467; 4,772 of 9,163** |
| the same, with only 16 open | 1,933; 1,757; 1,289 | 1,378 | 1,061; 1,867; 1,828 |
| a file too, as it is shipped | 753 of 8,728; 305 of 9,302 | | 443 of 9,331; 223 of 7,072; with 16 open, 142 of 10,886 |

**So half is reached without the log file, at 52 to 101%, and missed with it.** With 16 open, the way through two gateways' commits sets the rate. The last row follows the disk, and its runs cannot show whether 3.0.0 is slower there.
A whole registration also writes to the AMF's HTTP interfaces, and each such write still waits for the pair. That was not measured.

| option | outcome |
| --- | --- |
| Let the sidecar take the mark when it finds the line | Wrong. A line about committed work would be marked `undone:` if the next message had been read meanwhile. |
| Let the library write into the ring of held bytes | It needs a lock that the sidecar takes too, and a stopped program could hold that. |
| Replace the `write` in stdio's table of functions | It would cover every stream, but rests on glibc's layout, and on making its read-only data writable. |
| An option that declares a file to be a log | Needless. The program can log to standard error, and that can be the file. |
