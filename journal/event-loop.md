# A loop that must never look dead

**Decision.** The loop runs at a raised ordinary priority, and takes real-time priority for 10 s whenever it has been delayed. Its turns are
bounded by the clock, and not by counts. Under load it lets input gather for half a millisecond between turns, which saves CPU.

Until it had [backup heartbeat threads](detection.md), 32 ms of the loop's silence was a takeover. All traffic still waits for it, so its
longest stall matters more than its speed. Drills are as described in [packet-io](packet-io.md); "crowded" is the same kind
of machine with a load average of 30 to 100.

## Priority

| tried | result |
| --- | --- |
| `SCHED_FIFO`, dropping to nice -10 when over 85% busy, to avoid the kernel's throttle | Crowded: being preempted counted as being busy, so it never went back. Turns of up to 31 ms, and false takeovers. |
| Always `SCHED_FIFO`, resting under overload (e417ab9) | Idle machine, rated load: p99 2.8 ms and p99.9 7.2 ms, against 1.85 and 2.4 without it. Other threads were left waiting behind ours. |
| Nice -10, and `SCHED_FIFO` for 10 s after any delay of a tenth of `suspect_after` | Kept, though the threshold has since become half of `suspect_after`. Idle machine: p99 1.9 ms. |

An idle pair on two cores, when 40 busy loops start there: the longest stall was 3.4, 4.0 and 8.5 ms in three runs, and
17 ms with `realtime_priority = 0`. Nothing helps against a hypervisor that takes the core away.

Whatever the loop shares with another thread is behind a priority-inheriting mutex. TLS handshakes, logging, the disk,
the arbiter and the operator each have their own threads.

## Turns are bounded by time

We first bounded them by counts that take a millisecond on a quiet machine. On a crowded one they took 10 to 30 times that.
Now each source is read in slices of 32 packets or 32 KiB until its share of the turn is spent (776fad4). A turn had 3 ms
then, and has 2 ms now.

The process can be stopped between reading the heartbeats and reading the clock, and would then find its mate silent.
So the time that a turn is given is never more than 1 ms after the heartbeat sockets were last drained.

## Letting input gather

Our first design said that batches grow with load and never wait for a timer. With that alone the loop is over 90% busy at any
substantial load, because each round wakes the standby, the application and a sending thread. So after taking load, the loop
heeds only the mate, the disk and the arbiter for a while. What comes after a quiet spell does not wait. At the rated load:

| gathering, µs | loop busy | CPU µs a message | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| 0 | 93% | 35.4 | 0.87 | 1.90 |
| 250 | 63% | 32.1 | 1.05 | 1.85 |
| 500 | 55% | 29.3 | 1.28 | 2.19 |
| 1,000 | 50% | 27.0 | 1.86 | 3.12 |

We chose 400 µs, and [later](more-load.md) 500. Waiting for the batch in flight to be acknowledged instead saved 2% of the
CPU, and was dropped. With 250, a single gateway's p99 was 1.67 ms, so replication added 0.2.

## The allocator

A deposed node hands its state to another thread to free. To see what that does to the loop, one thread allocated 6
million payloads, and went on allocating and freeing while a second freed them. Three runs, crowded:

| | the first thread's longest turn, ms | memory full, MB | afterwards |
| --- | --- | --- | --- |
| glibc | 30, 3.6, 5.1 | 1,605 | 1,608 |
| mimalloc 2.0 | 90, 58, 234 | 1,899 | 1,094 to 1,885 |
| jemalloc 5.3, with its background thread | 0.3, 1.1, 4.2 | 1,903 | 447 to 547 |

We had expected mimalloc to win, as it frees across threads without a lock. But it leaves the work to the thread that
allocated, which would have caused a takeover in every run. jemalloc costs 19% more memory at this message size.
It had stalls of its own when gigabytes drained: see [held-state](held-state.md#the-allocator).

## The WAL's files

An append of 16 KB and `fdatasync`, p50 and p99 in ms, two runs:

| | ext4 on the virtual disk | ext4 on a loop device, as in the drill |
| --- | --- | --- |
| appending | 0.46, 1.3; 0.36, 1.0 | 2.2, 5.2; 2.9, 6.8 |
| after `fallocate` | 0.36, 0.8; 0.32, 0.7 | 3.0, 7.7; 2.4, 6.5 |
| over zeros written before | 0.18, 0.5; 0.15, 0.5 | 0.8, 3.2; 0.7, 3.1 |
| creating a file of 400 KB, and syncing its folder too | 1.0, 2.2 | 2.8, 7.3 |

Segments are plainly appended to. `fallocate` buys nothing. Writing zeros first would save a lone primary up to 2 ms a commit, but
it would write everything twice, and blur where a segment ends. A file made in advance would save at most 3 ms of a takeover.
