# Running programs that were written for sockets

**Decision.** A preloaded library gives each SCTP socket a real Unix socket, whose other end is a sidecar that is an ordinary application of the gateway. The sidecar commits a
message only when the program has read it, and never commits a write before the reads that came first. It keeps each association's opening exchange as that
association's checkpoint, and plays the peer's half to the next program.

Since this was written, [a write waits for its acceptance](bug-exec-last-writes.md), so the figures below are those of `--write-behind`.

## The problem

Nobody rewrites an STP or a Diameter agent for our library. And to carry only the transport gains little, since the program is then the one thing whose failure ends
every association. A trial of 360 lines had shown that a preloaded library can carry five real programs through a power cut. It also lost 44 messages when the program
froze first, because it had to commit whatever it had queued. That led to [a commit for each association](commit-per-association.md).

## Choices

Only the chosen design of each pair was built in full. The reasons against the others are from the trial, or from thought.

| question | chosen | not chosen |
| --- | --- | --- |
| Where does the client library run? | In a sidecar. | In the program. That saves two wake-ups a message. But `fork` would break it, `poll` and `epoll` would have to be imitated, and a crash would take with it the knowledge of what had been read. |
| How are calls caught? | By standing in front of libc. | By seccomp's user notification, which reaches Go programs too. It cost 1.8 µs a call in the trial, and would have to stop every `read` and `write` on any descriptor. |
| How does the sidecar learn of a read? | The library writes a serial number to shared memory. The sidecar looks at it with every write, and every 2 ms. | A message for each read, which would double the wake-ups. |
| Which comes first, a read or the write that it caused? | The read. A dying relay may then lose a message, and never forwards one twice. | The write, which gives at least once. Signaling protocols time out on a loss, and few detect a repeat. |
| What is a checkpoint? | The peer's half of the requests that are still in force. | The first messages of the association. An ASP that had gone inactive would be active again. |

A record is peeked at and then removed, which is two system calls for each read. In return a short read leaves the socket readable for every process that shares it, and
a program that dies in the middle of a message leaves all of it to its successor.

## What failed, and wrong guesses

- We wrote the script of calls expecting to confirm what we had built. Linux disagreed in five places. The largest was that a socket which has shut down never reads an end of
  file: it gets `ENOTCONN`, and `poll` stays silent. A closed listener also shuts down what it had not accepted, where we aborted.
- osmo-stp turned every ASP away while `getsockname` gave the wildcard. It matches both ends' addresses, so the library had to learn the association's own.
- We recognized Diameter by payload protocol or port. freeDiameter sends zero for the first, and our test used another port, so its successor's request went out to the peer. The header now counts too.
- A twin's `connect` waits for its turn, and freeDiameterd cancels that thread. libsctp connects through `getsockopt`, which libc declares as never unwinding, so the program aborted.
  It also waits 30 s before its next attempt, and a takeover in that time would have aborted the association. Hence `--cold-standby`.
- We first let a program that had handed over take as long as it liked to end. freeDiameterd sometimes waits 16 s for peers that are gone, and its successor on the same machine
  waited with it. It is now killed after a second.
- The reference peer defines its own `recvmsg` as a raw system call, so under the library it read our records as messages. We thought of standing in front of `syscall` too, but allocators and
  locks call that before a library can be initialised. The drill links the peer's objects again instead.
- A drill with aborted associations found 8,090 writes that had failed without a notification. They came back from the gateway after their association's `Down`, by when the sidecar had
  forgotten whose they were. It now remembers ended associations for a while.
- We held a successor's data for at most 1 s after it had taken up its first link. On crowded cores 7 runs of 14 failed: freeDiameterd rejected about 390 requests for want of a route. We suspected the
  client library's new queues, but `be6f9cf` failed alike. The constant number gave it away. If a peer's thread starts after the daemon has, it waits a random time of up to 4 s before it connects, and the generator
  is not seeded. The hold is now half of `--claim-within`, and 24 crowded runs lost no request. Two of them stalled for 3.9 s, so the test now takes that wait out of the program. To hold until the claim's deadline
  would be simpler, but a program that connects only when it has data would then lose its association.
- We took 10 ms of silence after a replay, and 30 ms before a restart, to mean that the program was done. It may only be waiting for a core, so the sidecar now also looks at the states of its threads.

## What it costs

**The rated load,** `hitless-drill workloads/rated.toml` with and without `--exec`, one run after the other. The program has all 2,000 associations on one one-to-many socket. The runs
had 16 cores of a host whose other 16 were busy with builds, and none of them met the workload's 3 ms. Nothing was lost. Times are in milliseconds, inbound / outbound.

| seed | library, p50 | `hitless exec`, p50 | library, p99 | `hitless exec`, p99 | difference of the p99 |
| --- | --- | --- | --- | --- | --- |
| 11 | 1.42 / 1.63 | 1.57 / 1.75 | 4.10 / 4.31 | 3.99 / 4.23 | -0.1 / -0.1 |
| 12 | 1.37 / 1.57 | 1.72 / 1.94 | 3.90 / 3.99 | 4.87 / 5.42 | +1.0 / +1.4 |
| 13 | 1.90 / 2.07 | 2.05 / 2.32 | 9.67 / 9.47 | 7.13 / 7.77 | -2.5 / -1.7 |
| 14 | 1.43 / 1.63 | 1.89 / 2.18 | 5.69 / 5.60 | 7.85 / 8.04 | +2.2 / +2.4 |

So the median grows by 0.1 to 0.6 ms. The target was a p99 within 1 ms of the library's. Two runs met it and two did not, and the host's noise was larger than the difference. On a machine
of 8 cores, which the drill saturates, the p99 was 18 to 57 ms against 11 to 13: the sidecar and the program are two more threads that must wait for a core.

**osmo-stp's highest rate,** from `tests/exec/measure_stp.py` on 8 cores: messages of 248 bytes relayed each second between two ASPs, with their order checked.

| messages in flight each way | 64 | 256 | 1,024 | 4,096 |
| --- | --- | --- | --- | --- |
| under `hitless exec`, on a protected pair | 28,200 to 29,200 | 59,800 to 67,800 | 83,900 to 95,300 | 92,700 to 103,200 |
| in the guest, on Linux's SCTP | 9,600 to 12,400 | 9,800 to 12,700 | 9,100 | 9,100 |

The guest is user-mode Linux on one core, where every system call is dear. So this shows that the pair does not hold osmo-stp back at a carrier's rates, and says nothing about a real kernel's speed.

**Succession,** in 20 runs of `tests/exec/relays.py`, at 200 messages a second through each relay. No message came twice, and no M3UA message or Diameter request was lost. One other run lost one
M3UA message with a killed program, which is within the promise.

| fault | slowest message | Diameter answers lost in all 20, on a third machine | as twins |
| --- | --- | --- | --- |
| power cut | 70 ms | 0 | 10 |
| restart | 1.17 s, when freeDiameterd had to be killed | 6 | 10 |
| `SIGKILL` | no slower | 10 | 11 |
