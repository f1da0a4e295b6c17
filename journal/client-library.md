# The client library's threads

**Decision.** The library has one thread of its own, which follows a takeover while the application is busy. A caller writes its own
request, unless it comes within 50 µs of another, when that thread writes them together. Encryption and system calls happen outside the lock
that guards the library's state.

**The problem.** The library needs a thread of its own: it must follow a takeover, and show that the instance is alive,
while the application is busy. But each hand-over between threads is a wake-up on the message's way, and at high rates
a system call for each send is too many.

**What it does.** A request is written by its caller's thread, unless it follows another within 50 µs; then it is left
for the library's thread, which writes all that has gathered. The application needs no "more to come" flag. The
descriptor for an event loop costs two system calls a batch, so it is kept up only once someone has asked for it.

**Measured** by `tests/client/measure.py`: one thread sends 250-byte messages on 16 associations and another receives,
through two single gateways on the loopback to the C++ echo, with at most 8,192 in flight. One run of 4 s each, on 14
cores of a shared machine. The rate is each way, and the times are for the whole round trip.

| | everything under one lock | encryption and system calls outside it |
| --- | --- | --- |
| Unix socket, 30,000/s: p50, p99 | 0.29, 0.50 ms | 0.32, 0.61 ms |
| TLS, 30,000/s: p50, p99 | 0.39, 1.8 ms | 0.33, 1.1 ms |
| Unix socket, offering 500,000/s | 383,000/s | 483,000/s |
| Unix socket, flat out | 439,000/s | 423,000/s |
| TLS, offering 500,000/s | 234,000/s | 344,000/s |
| TLS, flat out | 270,000/s | 442,000/s |

The first version did its reading, writing and encryption under the lock that guards the core. Over TLS it fell short
while the round trip stayed near 1.5 ms, so the messages were not queueing anywhere: the sender was waiting for the
lock. Each connection now has locks of its own, and the core only appends to its queue. ThreadSanitizer finds no race
in the same measurement.

The aim was 500,000/s each way, and it was not quite shown. The runs differ by more than is left to gain, and we did not
separate the library's limit from that of the two gateways and the echo. The client's process spends about 3 µs on a
message sent and received at these rates.

## What moving the writes outside the lock cost

One acceptance run of `stale-primary` (seed 71935) stalled everything for 3.1 s when the *standby* was paused, with nothing
lost. Sixty short runs at a twentieth of the load showed nothing. At rated load 2 of 10 did, and their logs showed that the
twin which had been paused earlier never bid for the mailbox again, so the owner stayed on the standby's machine.

A thread that writes outside the lock keeps its stream alive. If it is frozen there, the library's thread can wake first,
hang up and dial again while the old socket is still in the epoll set under the same tag. Two events then named one endpoint,
and the second overwrote the first one's "just connected". A Unix socket has no timeout, so the link stayed dialling for
ever. An independent check then reproduced the double event at will, and found that it also
dropped the bytes of the first read. Each endpoint is now read once in a wait, and 40 of 40
such runs pass. The simulator could not
have found it: it runs the library's core, and not its threads.
