# Go programs under `hitless exec`

**Decision.** A script copies the program's own SCTP module, and points its socket calls at a small package of ours. That passes them to an agent, which is the program's parent and is linked with the preloaded library's code.
So the program needs one `replace` line and no cgo, and the sockets, output commit and the replay of NG Setup stay written once.

## The problem

free5GC and SD-Core are built with `CGO_ENABLED=0`. No library can be preloaded into them, so `hitless exec` refused them.

## Unchanged, through seccomp

The filter could stop each call on an SCTP socket, and the sidecar serve it in the program's memory. An earlier probe had found 9 to 31 µs for a receive and a send, and we expected that to do.
But both AMFs block in `recvmsg`, so each association keeps a thread waiting in the filter. Linux has those in one list, which it walks for every call that is taken or answered. The probe (2d7f8c20), with such threads, on two cores of a busy virtual machine:

| threads that wait | µs for a receive and a send | with the wake-up of Linux 6.6 |
| --- | --- | --- |
| 0 | 101 | 21 |
| 60 | 119 | 23 |
| 2,000 | 214 | 89 |

That is at most 4,700 or 11,000 messages a second, before any work of the sidecar's. A process can have only one such list, so more threads in the sidecar would not help. Each look for rest would also read `/proc` for 2,000 threads.

A prototype (77c1204d) then served the benchmark's own NGAP server, unchanged and without cgo, on six cores. It made up the peers' messages and checked each answer, so it had none of a sidecar's work to do. One run each, with 4,000 uneven messages in flight:

| associations | answers a second | with the wake-up of Linux 6.6 |
| --- | --- | --- |
| 60 | 36,400 | 37,300 |
| 2,000 | 11,100 | 11,600 |

So the probe was too gloomy about the plain wake-up, and right about the list. With 2,000 associations this way reaches a third of the rated load at best, and the other way 50,000 to 56,000 through a whole pair.

## With a `replace` line

| | what is wrong with it |
| --- | --- |
| A module of ours with each fork's interface | Two versions of free5GC's differ in their signatures. Debian's `ishidawataru/sctp` passes the payload protocol as it is on the wire, and a later one swaps its bytes. An AMF would compile, and drop every message. |
| A Go port of the preloaded library | It would repeat the rules of receiving and sending, and tie each built program to one layout of the shared memory. |
| **The program's own module, with Linux's calls sent to an agent** | It costs a process, and two round trips for each message. |

The calls of all goroutines share one stream, so under load one system call carries many, and a goroutine that waits holds no thread. The program also has a copy of each socket, so free5GC's `epoll` and SD-Core's `SO_RCVTIMEO` need no imitation.

On six cores of the same machine, shared with the pair and the peers, an NGAP server with 2,000 associations answered 44,800 uneven messages a second. Each took 17 µs in the program, 9 in the agent and 15 in the sidecar.
[Performance](../docs/performance.md) has the figures from a quiet machine.

- **The agent is the parent,** since a child could not learn whether the program had exited or crashed. After an exit the last sends must reach the peers, and after a crash they must be undone.
- **Work goes by socket.** Goroutines change threads, so a message counts as in work until its socket is read again. The look for sleeping threads is off, since Go's own monitor sleeps all the time.
- **An address in a `uintptr`** does not follow a stack that moves. The modules pass options so, and the script marks those functions `go:uintptrescapes`.

## What it brought to light

One successor got `ENETDOWN` from a call that had been answered. Linux looks into a Unix socket for a record and then for its end, so it reports the end if both come between those looks. Two threads showed that 28 times in 658,737 tries.
Any program could have met it, also as an end of file before an association's last messages. The library now looks once more after an end.

free5GC's module is not in Debian. The tests have a module that makes the calls in which it differs. Neither real AMF has been run.
