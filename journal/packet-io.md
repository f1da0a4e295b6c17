# Sending and receiving the peers' packets

**Decision.** Packets are sent and received with batched system calls, because io_uring was no faster. A few helper threads send, each
taking one peer's packets at a time. In overload the gateway stops making packets before it stops reading them.

This is our first work on speed. [more-load](more-load.md) and [overload](overload.md) came later, and changed some of what is here.

Unless it says otherwise, a figure is one 5 s drill on an otherwise idle virtual machine with 32 AMD EPYC cores: 2,000
associations, 60 usrsctp peers, 250-byte messages, every one judged. Rates are each way. The association's share of
the traffic is Zipf 1.0 at 30,000/s and 0.8 above. CPU is the busier machine's, per message in either direction. Single
runs near saturation differ by a factor of two in p99, so only large differences there mean anything.

## What a packet costs

We expected 3 to 6 µs for a packet sent. It is about 22. In a profile of the rated load, half of that was waking the
peer's process: over a veth the sender runs the bridge and the receiver's stack, and in a virtual machine the interrupt
that wakes another core is dear. The rest is spread evenly over the network stack. Receiving costs under 1 µs. So at
the rated load, two thirds of the gateway's CPU is the kernel sending 50,000 packets a second, and what matters is
how many packets there are and which thread sends them. A real card would not charge us for the peer's half.

## Batched calls against io_uring

Both were built. io_uring had a ring for each sending thread, and one multishot receive into provided buffers with
deferred task work. It came with 8cb75c3 and went with cad792a; on a4e7efc, set `HITLESS_IO_URING=1`.

The calls alone, over loopback with nobody to wake, in µs a packet (on a shared machine; two runs and one):

| packets a call | `sendmmsg` | ring | `recvmmsg` | ring |
| --- | --- | --- | --- | --- |
| 1 | 4.0, 4.6 | 5.4 | 1.6, 1.9 | 2.2 |
| 16 | 3.4, 3.9 | 4.3 | 0.5, 0.6 | 0.6 |
| 128 | 3.4, 4.4 | 4.2 | 0.4, 0.6 | 0.5 |

In the pair:

| rate | | CPU µs | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| 30,000 | batched calls | 32.1 | 1.05 | 1.85 |
| 30,000 | io_uring | 25.7 | 18 | 51 |
| 100,000 | batched calls | 18.2 | 2.5 | 8.8 |
| 100,000 | io_uring | 18.0 | 2.8 | 35 |

**Batched calls stay.** A batch has already spread the system call over its packets, and both ways run the same stack
for each. The ring's lower CPU at 30,000/s came with packets waiting, and so with fewer of them (44,000 a second sent
against 51,000). That wait is probably a fault in how our ring told epoll of work: its first version hung outright,
because the kernel does a limited amount for each call and does not signal again. We did not find it, since the calls
alone show that there was nothing to win. AF_XDP was not built. It would skip the stack, but the fence, routing and
neighbour discovery with it, and not the peer's wake-up.

## Who sends

| | what happened |
| --- | --- |
| The loop itself | It is saturated below the rated load: p50 366 ms. This is still what `shards = 1` does. |
| Helper threads, each with a fixed share of the peers | At 100,000/s three helpers were 99, 78 and 56% busy, and p99 was 1,367 ms. The loop woke every one in every turn. |
| Helpers that take any peer's queue (f5f86c4) | 91, 91 and 90% busy, p99 8.8 ms. The loop wakes at most one. |

The second row was measured at Zipf 1.0 and before the next section's change, so the gain is not all the shared queues'.

| `shards`, at 100,000/s | CPU µs | p50 ms | p99 ms | packets sent a second |
| --- | --- | --- | --- | --- |
| 1 (earlier build, Zipf 1.0) | 4.6 | 5,335 | 8,556 | 47,000 |
| 2 | 9.3 | 13 | 26 | 100,000 |
| 4 | 18.2 | 2.5 | 8.8 | 172,000 |
| 8 | 18.1 | 31 | 862 | 145,000 |

Fewer helpers mean fewer, fuller packets, and half the CPU. More than four do not reliably help, because the loop is then
the limit; we do not know why this run with eight was so much worse. The default is four.

## Overload: stop making packets, not reading them

At first a backlog of packets to send stopped the input. That livelocked. With SACKs unread, timers fired, and their
retransmissions kept up the backlog: at 200,000/s the gateway sent 156,000 packets in one second and read none, and
applications got nothing for seconds. Now a backlog of 256 pauses the *engine*. Input goes on, and what the engine has
to say meanwhile shares packets.

Equal time for peers and applications failed too: at 150,000/s the socket overflowed, and peers resent 75,000 chunks in
5 s. With most of a turn given to packets and turns allowed to grow, they resent 2,500. An application that is not read
only waits.

## The limit

At 150,000/s the loop is 100% busy, at about 3.3 µs a message: the core 44%, the kernel 29%, copying 12%, TLS 7%, the
allocator 4%. No function has more than 8%; it is mostly cache misses. Six runs at that rate, with various settings, delivered everything, with
p99 from 73 ms to 1.5 s. The workload `surge` kept up on average, but failed: its worst wait was 12 s.

After those runs, receiving moved to a helper under heavy load. On a crowded machine that cut the kernel's share of
the loop from 24 to 27% down to 14 to 16%; its effect on waits has not been measured on an idle one.

Not taken up, at 100,000/s (p99 14.5 ms without either): link-time optimisation gave 6.5 ms but lengthens every build,
and huge pages for the heap gave 8.6 ms but once stalled a thread for 54 ms. Neither changed the outcome at 150,000/s.
Next would be moving TLS and the streams' writes off the loop, and fewer packets that hold only a SACK.
