# Running programs that were written for sockets

A preloaded library gives each SCTP socket a real Unix socket, whose other end is a sidecar that is an ordinary application of the gateway. The sidecar commits a
message only when the program has read it, and never commits a write before the reads that came first. It keeps each association's opening exchange as that
association's checkpoint, and plays the peer's half to the next program.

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

## What it costs

The figures follow.
