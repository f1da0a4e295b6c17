# Buffers stay in huge pages

**The move into huge pages [has since been removed](#the-move-is-gone).** Freed memory is still kept under a heavy load.

**Decision.** Under a heavy load the allocator keeps up to 128 MiB of freed memory, and memory that is a quarter in use is moved into huge pages too.
Both machines judge the load by the count of facts. At rest nothing has changed: only dense memory is moved, and all that is free is given back.

## The problem

[The first design](packet-path.md#how-to-get-huge-pages) moved only memory that was 15/16 in use, and only a third to two thirds of a busy gateway ever was in huge pages. It had three faults.

- The allocator purges buffers that a burst has freed, and the smallest purge splits a huge page. One that had lost under a sixteenth counted as moved, and stayed split for good.
- One that had lost more was moved again when it filled. At 600,000 messages/s that took 3 to 5% of a core without end, and each move stops whoever touches that memory for a millisecond or more.
- The standby has few packets, so its pace is never heavy.

## What it gained

On the EPYC at 600,000/s, 9 s into three runs each, in MB:

| anonymous memory, and how much of it is in huge pages | primary | standby |
| --- | --- | --- |
| before | 205, 30; 185, 80; 189, 48 | 129, 54; 110, 22; 119, 54 |
| after | 345, 196; 211, 192; 196, 178 | 201, 148; 144, 130; 135, 122 |

So nine tenths are in huge pages, for about 20 MB more. In the first run after, the pair fell behind and its buffers grew. The time that this saves was not measured by itself: see [the work for each message](work-for-each-message.md).
We had expected a quarter of the computing, as `thp:always` once gave `pair_speed`. But on today's Xeon that setting made no difference there (1,496 ns against 1,451), and the EPYC gained far less in all.

## Beside a real-time neighbour

We kept one core busy with a `SCHED_FIFO` loop, to test another pair. A pair with 20,000 associations on *other* cores then had turns of 510 to 820 ms, on both nodes at once, and two needless takeovers in seven runs.
The kernel's stacks showed `huge-pages` in `madvise_collapse` and `__lru_add_drain_all`, and the loop in `vm_mmap_pgoff`.
The move holds the process's memory map while it waits for a kernel thread on every core that has pages to drain. Behind a real-time loop, that thread runs for 50 ms in each second. An ordinary busy program does not hold it up.

With `transparent_hugepage=never` no move was made. No test shows the stall itself, since the loop would disturb every other test on the machine.

| way out, none of them built | its catch |
| --- | --- |
| Stop for good after a move that took long. | That first one has already cost the takeover. |
| Drain first, by a call that holds no lock, and leave out the move if that was slow. | The core can have new pages a moment later. |
| Mark the memory `MADV_HUGEPAGE`, and leave the move to `khugepaged`, which drains before it locks. | It takes 16 MiB in 10 s by default. |

## The move is gone

**Decision.** The gateway no longer calls `MADV_COLLAPSE` (K79). Hosts whose setting is `always`, as on Debian, still give it huge pages. On the others it has none.

**Why no way out served.** In Linux 6.1 the call begins with `lru_add_drain_all`, under the lock, whatever it is given.

| way out | why not |
| --- | --- |
| Ask first whether every core can drain, by `mbind` or `move_pages` | They queue work on *every* core. On a host that has given a core away for good, that never ends, and holds up every other drain there. |
| Never take the lock for writing on the loop | The allocator's `mmap` could be avoided. But before Linux 6.4, any thread that waits to write stops the page faults of all. |
| `MADV_HUGEPAGE`, for `khugepaged` | It takes two minutes for 200 MB, refills what the allocator has purged, and has the loop compact memory in a page fault. |
| Fault huge pages in ahead of the allocator | It needs hooks in every arena, and most memory is taken in the first two seconds. Not built. |

**Cost,** on a shared Xeon whose setting is `madvise`, in alternate runs. Both sets are noisy.

| | with huge pages | without |
| --- | --- | --- |
| `pair_speed`, 20,000 associations and four shards, the primary's ns a message (`thp:always` and `thp:never`) | 1,123, 1,144, 1,108, 1,443 | 1,262, 2,019, 1,935, 1,550 |
| the same, the standby's | 518, 523, 494, 687 | 563, 902, 875, 707 |
| `tools/speed.py ten=750,ip`, the primary's µs a message | 5.8, 6.7 | 6.7, 6.9 |
| the same, p99 in ms | 24, 32 | 211, 36 |

The best runs differ by 0.14 µs, which is 2% of the gateway's time. The means of the whole gateway differ by 8%, which is less than two runs of one kind did. The EPYC was not measured: [earlier figures](packet-path.md) suggest 4 to 5% there.
The thread that made the moves took 9% of a core in the first seconds of a load.

**Test.** `FreeMemory.IsKeptOnlyUnderLoadAndNoMemoryIsMoved` asserts the opposite of the test that it replaces.
