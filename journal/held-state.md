# Gigabytes held: what made a turn long

**The problem.** The first `make held` ran six drills at once on one machine. Nothing was lost, but five of the eight
runs with 2 GB or more had false takeovers, and two takeovers took 137 and 210 ms. With out-of-order or half-reassembled
data, memory peaked at up to 1.9 times the bytes held. It was tempting to blame the crowding. One drill alone on eight
cores showed that at least the false takeovers and the memory were ours: the `stalled` lines of the log had turns of up
to 558 ms, and a mate waits 30. The long turns came when the queues drained, and had three causes.

## Every hole fills at once

The loop limits a turn by the clock, which it reads between batches of packets. That assumes that a packet is cheap. But
one that fills a hole releases up to a window, which is copied into messages, and first restated to the journal and to a
mate that is catching up. When a network heals, a batch is full of such packets.

Now the primary takes no more packets in a turn once 512 KB has left the reassembly queues. One run each:

| | longest turn seen, ms | most held, MB | peak memory, MB | redundant after, s |
| --- | --- | --- | --- | --- |
| out-of-order, before | 229 | 1,373 | 2,546 | 15.3 |
| after | 12 | 1,373 | 1,734 | 7.3 |
| half-reassembled, before | 558 | 2,056 | 3,257 | 14.7 |
| after | 17 | 2,022 | 2,987 | 12.5 |

The runs after also had two cores set aside for each machine, and the half-reassembled run before had the allocator's
decay at 0.5 s, so the rows differ in more than the limit. One packet can still release one whole window.

## The gate opens all at once

A lone primary that drained 3 GB of sends had turns of 21 to 89 ms in six runs of six, and one false takeover. `perf`
showed page faults under `memmove`, but not the caller. The gate was the suspect: it holds up to 64 MB behind a slow
sync, and released it all in one turn. Now it releases 2 MB a turn. In three more runs no turn was above 11 ms.

## The allocator's lock, which is not cured

Sampling the loop's thread caught it waiting 66 ms for a lock while jemalloc's background thread was runnable. We took
that for a priority inversion, and gave the thread a real-time priority. That guards against a busy neighbour, but it was
not the main cause. Draining 2 GB of unread messages, the loop waits for a lock with or without it: longest turns of 36 ms
and one false takeover in six runs with, 21 ms and none in six without. Our guess is that the thread merges all the
pages freed since its last pass without letting go of the lock.

A shorter decay gives each pass less to do. With `MALLOC_CONF=dirty_decay_ms:1000` in the environment, six such runs had
no false takeover and no turn above 11 ms, and nor did six with 250. But with 1000, draining sends had turns of 16 to
20 ms, against 11 with the default, and one half-reassembled run had one of 31 ms. It is not the default yet: that needs
the whole benchmark again.

## Where it stands

All 48 runs at `7182c6dc44` are in [performance](../docs/performance.md#gigabytes-held). They ran one at a time on nine
virtual machines of eight cores, whose processors are not all alike. No message was wrong and no association restarted.

| offered, GB | takeover, ms: least | median | most |
| --- | --- | --- | --- |
| 0 | 33 | 36 | 38 |
| 1 | 35 | 40 | 47 |
| 2 | 35 | 38 | 53 |
| 4 | 37 | 42 | 47 |

- **Six runs failed**, each by one needless change of primary while the queues drained. Four were takeovers, 1.1 to
  2.4 s after the draining began, which fits the allocator's lock. In two, behind the drill's withholding wire, the
  primary gave way because the peers seemed to answer only its mate. We have not found out why.
- **Six runs exceeded the limit on memory**, by 2 to 6%: five half-reassembled with 2 GB or more, and one out-of-order.
  A run outside the benchmark exceeded it by 13%. Unread and unacknowledged data stay under 80% of it.
- Out-of-order data reaches only 1,373 MB however much is offered, so it is not measured beyond that.

**A wrong guess.** We blamed the memory on jemalloc keeping freed fragments' pages for ten seconds. With one second,
the half-reassembled peak was 2,958 and 2,858 MB, against 2,848 to 3,235 with ten. What is left may be the slabs:
fragments of different messages share one, which is freed only when the last of those is whole. That is not verified.
