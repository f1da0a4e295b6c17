# The reference peer

**Decision.** The test peer wraps unmodified SCTP stacks and is frozen, so that the gateway is always judged by the same code. Its threads
take turns in usrsctp, which otherwise corrupts its heap. The baseline runs without that lock, so that comparisons do not flatter the
gateway.

The peer is frozen, so whatever was wrong with it on that day stays wrong. Before freezing it we ran it against itself
far harder than any workload does, and then under the drill. That found three faults that the ordinary tests had passed over.

All figures are from a shared 32-core VM with other jobs running, peer against peer over a veth pair, UDP encapsulation
and 250-byte messages unless said otherwise. Each is a single run of 3 to 8 s. A "message" of CPU is one sent or one received.

## usrsctp corrupts its heap, so its threads take turns

**How we knew.** The first version (244afbc) passed its tests of churn and abort. Then we gave it 10 associations, 10,000
messages/s each way of up to 40 KB, and 1,000 closes or aborts a second. The receiving side died in 4 of 7 runs of 15 to
40 s, with `corrupted double-linked list` or SIGSEGV. Graceful closes alone did not do it, nor did small messages alone
(one 15 s run for each combination).

The core showed `usrsctp_recvv` reading a send-failure notification for a 40,000-byte message, and following its pointer
to an association whose memory held payload by then. Our reading: a send is in progress when the ABORT arrives, its message is
queued on the dying association, and is given back after the library has already marked the read queue's entries as orphans.
We did not confirm that in a debug build. A gateway that aborts, or falls silent until the peer gives up, could do the same to a peer.

| option | verdict |
| --- | --- |
| patch the library | no: it must be unmodified |
| `usrsctp_init_nothreads` with our own sockets | no: that is `AF_CONN`, with no IP multihoming, the very thing under test |
| receive callbacks, which need no read queue | no: a callback cannot stop reading, so windows would never close |
| no send-failure notifications | no: the judge needs them |
| define `recvmsg` and `nanosleep`, the only places where the library's threads block, to hand over one lock | chosen (32ec57a) |

With the lock, 4 runs of 30 s (three with large messages and 39,000 aborts in all, with freed memory poisoned) had no crash.
Its price, as the 99th percentile of the wait at the slower side:

| load, each way | taking turns | `--parallel` |
| --- | --- | --- |
| 33 associations, 2,500/s | 0.25 ms, 48 µs of CPU a message | 0.24 ms, 50 µs |
| 1 association, 10,000/s | 0.30 ms, 35 µs | 4.5 ms, 38 µs |
| 2,000 associations, 20,000/s | **706 ms** (saturated) | 2.5 ms, 32 µs |
| 2,000 associations, 30,000/s | saturated | 6.2 ms, 24 µs |

At a peer's load it is free, and on one hot association it is better. But it would have crippled `--baseline`, and so
flattered the gateway. So the baseline runs with `--parallel` and takes the risk. We had expected a usrsctp server to collapse at 20,000
messages/s; this one holds 30,000 against a single peer process. Under load the reading moves to the main thread by itself, and the
library's one receiving thread does nothing but input. Comparisons must use what the drill measures for this baseline.

## Where the CPU goes

At 2,500 messages/s each way a peer spends 45 to 60 µs a message. In a profile about 70% of it is in system calls, much of that in going to sleep and
waking. So messages are read on the thread that received the packet, and a send costs one timed sleep.
Letting the schedule run up to 1 ms late (`--slack-us 1000`) cut 48 µs to 31 µs, and raised the median wait from 0.11 to
0.83 ms. That is too much to add to a p99 of 3 ms, so it is off unless asked for.

60 peers carried 300,000 messages/s (sends and receipts together) for 8 s with none lost, on about 18 cores; the worst
p99 of a wait was 9.3 ms, and of a peer's own lateness 6.1 ms. An idle peer takes 0.006 of a core with 33 associations, and 0.026 with 500.

## Half a message looked like a corrupt one

When an association ends during partial delivery, usrsctp returns the half message with the end-of-record mark, and only
then says that the delivery was aborted. The peer would have blamed the gateway for corruption. It now holds a short message back until the
next event. The first fix did nothing, because that event named no association: the library writes two of its fields in 16 bits
where its own header says 32, so the association's id sits four bytes early.

## The guest

- **It stopped answering.** One test in some dozens hung on `status`. Asking in a tight loop under traffic hung
  nearly every guest, mostly within a few hundred questions. Our first guess, a lost SIGIO, was wrong: sending one did not help. The bytes lay unread in
  the pipe until more were written, so it is the edge of the guest's epoll that is lost. `tools/guest_input.py` takes back what is unread after
  1 ms and writes it again; 6 guests then answered some 850 questions each, and none hung.
- **Its clock is its own.** The drill sends the host's time some dozens of times, and the peer keeps the reading that
  travelled fastest. Over 90 s the least wait stayed between -0.20 and -0.22 ms: the guest trails the host by about a
  quarter of a millisecond, and does not drift. So waits towards a guest read that much too short, and waits from it too long.
- One guest on one core carried 4,000 messages/s each way over 200 associations, directly over IP, at a p99 of 2 ms.

## Smaller choices

- Records are appended with `write` before each sleep, not through a shared mapping, because a guest's mapped pages
  reach the host only when it writes them back. A SIGKILL can lose the turn in progress, and in a guest the last `--flush-ms`.
- A dial names one of the gateway's addresses. Addresses that a program supplies count as confirmed, which would hide the
  window in which the second path is not.
- usrsctp makes no upcall when a timer ends an association, so the peer sweeps its sockets every 50 ms. Such an event's time may be that late.

## Seen and not explained

When a peer came back from a power-off and *restarted* its associations, the usrsctp baseline went on accepting sends on 3 of
10 of them, which never arrived and never failed; the opposite direction was sound. The judge rightly fails that run
(`tests/drills/peer-faults.toml` with `--baseline`). We believe it is the library's handling of a restart with data in flight, and have not shown it.

The baseline could not bring up 10,000 associations, a quarter of them with `carrier` timers: its receiving thread saturated at
about 8,000. We did not look for the cause.
