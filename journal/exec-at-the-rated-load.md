# `hitless exec` at the rated load

**The problem.** With [output commit](exec-output-commit.md) osmo-stp relayed 70,000 to 86,000 messages a second on 60 associations, against an aim of 100,000. On 2,000 associations it fell behind at 30,000.
A threaded program whose sends all wait [was starved](bug-exec-fenced-threads-are-starved.md).

## The roofline

The test machine's kernel has no SCTP, so osmo-stp's own cost comes from `perf`, as the time outside the kernel and our library.

| | its own µs a message | so at most | with our sockets, before |
| --- | --- | --- | --- |
| 60 associations | about 2 | 500,000 a second | 11.8 µs |
| 2,000 associations | 17, of which 12 are `osmo_fd_get_by_fd` walking a list | 59,000 | 36.4 µs |

A program that makes an entry and then answers, one message after another, needs one round trip to the pair for each: the next entry would show that the last send has returned.
That took 1.0 ms with the WAL on a disk, for 1.0.0 too. No batch helps, so 2,000 a second needs a quicker pair.

## What was changed

Each figure is one run on seven or eight cores of a busy machine, with the WALs in memory. Changes in one row were not measured apart. The last two rows differ by less than the machine's load makes them.

| change | 60 associations, a second | 2,000 associations at 30,000 a second |
| --- | --- | --- |
| before | 68,800 | carried 24,500 |
| Small writes go through [shared memory](../exec/outbox.h), and [`poll`](../exec/preload/polls.cc) leaves out the empty sockets. | 99,900 | p99 122 ms under `perf`, and 20 ms without |
| The next batch is fed before the commit is encoded. A poll that is about to sleep prompts the look. | 124,500 | not run |
| A receive that surely fits needs no peek, and the thread's number no system call. | 108,100 | p99 77 and 111 ms |

- **The wake-up cost more than the copy.** Each send woke the sidecar, which on a virtual machine is an interrupt between cores. A send now wakes it only if it would sleep for over 100 µs.
- **Cells, and no ring.** A sender may be stopped, killed or jumped out of at any instruction, and in a ring that would block all others.
- **Input stays in the sockets,** so `epoll`, `select` and raw calls need no imitation. That still costs the program about 5 µs a message.
- **A selective `poll` sleeps on a connection to the sidecar.** A futex would be cheaper, but it misses the program's other descriptors, and the program would seem at rest with work in its own pipe.
- **A step may take three round trips,** and threads that wait together share theirs. So a ledger keeps its batch of 3, and 400 threads get 1,200.
- **A collector,** which has an effect for each read and sends nothing, paid a round trip for each. Its second wait in a step now puts the whole batch in doubt. The price is that a kill sets that batch aside.

[Performance](../docs/performance.md) has the figures from a quiet machine.

## What failed, or was left

- We guessed that a quiet machine would be much quicker. It was not: the program's one thread is the limit.
- With 2,000 associations that thread is 80% busy, so each pause takes four times as long to make up. The p99 stays over 10 ms.
- freeDiameterd carries as much as under 1.0.0, but takes twice as long. A look reads `/proc` for 198 threads, and a request and its answer each wait for a step.
  To put the look off while the process's CPU time still grows gained nothing that we could measure.
- Linux 6.6's synchronous wake-up was not tried. A stopped call is 50 µs of a round trip of 1,000.
- A run that killed osmo-stp 3 to 4.5 s after each succession, on six cores, never caught up. After 52 kills 9 million messages waited, and the next successor did not serve within a minute. It must first receive the whole backlog.
- freeDiameterd, killed every second at 3,000 to 4,500 messages a second, stalled for 15 s, before these changes too. Its backlog had become suspect, and a successor got through only 100 of those, one in each step.
- Both have since been [taken up](exec-frequent-deaths.md).
- The kernel's `poll` took a tenth of osmo-stp's time with 2,000 associations, so 4eef28aa answered for ready sockets from shared memory too. In three alternating runs a message took 26.2, 24.1 and 23.1 µs without that, and 24.2, 25.0 and 25.0 with it. It was removed.
- A ledger on two cores had 1.7 messages listed at a kill, but up to 9. A program that is held up until its send is safe looked like a collector, which is the likely cause. One that has written since its last effect no longer does. On another machine, 100 kills at 500 a second then listed at most 2 by `write`, 2 by stdio and 4 by TCP.

## Why the runs differ so much

We had seen p99s of 15 to 133 ms, and a Go server that carried 27,600 of 30,000 messages a second though no thread was full. We guessed at a fault in the sizes of the batches. A trace of every commit showed none: each step was clean, but some took 20 to 60 ms.

The kernel's `schedstat` showed where the time went. The sidecar waited for a core for up to 44% of the time, and Go's agent for as long. This machine's kernel is set to pack threads on few cores. A Go message takes about 20 µs in the sidecar, 10 in the agent and 20 in the program, so any two that share a core are near the 33 µs that the rate allows.
The benchmark now prints that wait, and `--pin` gives each a core. We did not see 27,600 again, so this is its likely cause and no proven one.

| on seven to nine cores of a busy machine, shared with the pair and the peers | as the kernel places them | pinned |
| --- | --- | --- |
| osmo-stp, 60 associations, a second | 98,200, 112,200, 118,900 | 133,900, 142,100, 146,500 |
| Go at 30,000 a second: p50 and p99, ms, one run, WALs in memory | 55 and 168 | 14 and 55 |
| osmo-stp, 2,000 associations at 30,000 a second: the same | 5.6 and 11.6 | 5.0 and 12.4 |

So that is not what holds osmo-stp's p99. Its thread is 75% busy, a third of that in `osmo_fd_get_by_fd`, and any pause takes three times as long to make up. On a quiet machine the p99 was 14.0, 11.1 and 7.9 ms, and on a busy one with a busy disk 15.9, 48.7 and 18.1.

| tried, in two alternating runs | what it gained by itself |
| --- | --- |
| Feed only a quarter of the next batch before the commit is encoded, so that the commit leaves sooner. | Nothing in latency, and 60 associations lost a tenth. |
| The sidecar leaves the program's core during a long feeding (34d7b381). | 2 to 19% at the peak, and nothing in latency. Pinning gains more, and is the operator's to choose. |
| A rest no longer asks about reads that are held (one run). | Little: an echo that ignores one message in 10,000 went from 50,900 to 52,300 a second. One that ignores none carries 104,800, since the first has its later reads parked. |

## The counts

Half of the messages went to a twentieth of the associations. Nothing was lost, and nothing repeated unmarked.

| program | faults | set aside | succession, s |
| --- | --- | --- | --- |
| osmo-stp, 2,000 associations, 30,000 a second, on five or six cores | 416 kills, 101 restarts, 101 power cuts; 168 of the kills with the WALs in memory | none | medians of 0.9 to 2.3, at most 3.9; up to 5.7 while the host took cores away |
| the same on nine cores, with time to catch up | 3 kills | none | 0.8 |
| Go, at that load, on nine cores | three runs, each with a power cut, a restart and a kill; they carried 29,990, 29,930 and 29,590 a second, and answered all | none | 0.8 to 1.0 |
| the same on five cores | 3 of each | none | 2.6 to 4.2, and 5.5 in another run |
| freeDiameterd, 60 peers, 5,000 a second | 20 kills, 10 restarts | none; every request was answered | 0.4 |
| a ledger by `write`, stdio and TCP, offered 2,000 a second | 334 kills each; no entry twice | at most 3 a kill | 0.15 |

Each of osmo-stp's faults came half a second after the last recovery, so up to a million messages waited. Series that ran into our time limit were not judged, and are not counted.
The ledger had seemed to have up to 7 listed at a kill. But a successor that is killed within 0.1 s leaves the same messages to be named again, and the benchmark counted lines.
It still carries only 860 to 1,160 a second with the WALs on a disk, and 1,830 with them in memory.
