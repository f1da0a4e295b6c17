# Gigabytes held: long turns, and where the memory went

**Decision.** A turn may release only a bounded number of bytes, from the reassembly queues and from the output gate. The allocator is set
up so that it never purges memory on the loop's thread. Together these ended the false takeovers that gigabytes of held messages had caused.

A mate that rejoins now [reuses what it holds](rejoining.md), so the times to redundancy here apply only to a wiped one.

**The problem.** The first `make held` ran six drills at once on one machine. Nothing was lost, but five of the eight
runs with 2 GB or more had false takeovers, and two takeovers took 137 and 210 ms. With out-of-order or half-reassembled
data, memory peaked at up to 1.9 times the bytes held. It was tempting to blame the crowding. One drill alone on eight
cores showed that at least the false takeovers and the memory were ours: the `stalled` lines of the log had turns of up
to 558 ms, and a mate waits 30. The long turns came when the queues drained, and had three causes. The first
two were soon mended. After that, 6 of the benchmark's 48 runs still had a needless change of primary, and 6 exceeded the
limit on memory. On slower machines, 18 of 51 runs of `out-of-order-1` failed.

## Every hole fills at once

The loop limits a turn by the clock, which it reads between batches of packets. That assumes that a packet is cheap. But
one that fills a hole releases up to a window, which is copied into messages, and first restated to the WAL and to a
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

## The allocator

Sampling the loop's thread had caught it waiting 66 ms for a lock. A small program showed the same with no gateway around
it: allocate 2 GB, then free 1 MB every half millisecond, and note the longest step. One run each on crowded cores, in ms:

| | 8,000 B, in order | 8,000 B, shuffled | 1,444 B, shuffled |
| --- | --- | --- | --- |
| as it was | 62 | 19 | 271 |
| `dirty_decay_ms:1000` | 71 | 21 | 15 |
| slabs of 24 KB | 12 | 5.6 | 146 |
| the same, and no purge by the thread that frees (kept) | 4.9 | 7.8 | 7.1 |
| the same slabs, and memory never given back | 1.1 | 1.8 | 2.8 |

So there were two stalls. jemalloc does not merge a free slab under 16 KB with its neighbours until it purges, and then it
merges a quarter of a million under one lock. And once a free range reaches 8 MB, the thread that freed last purges it
there and then, background thread or not: `strace` showed the main thread in `madvise` for 39 ms at a time. The option
`oversize_threshold:0` did not stop that, because the main thread's arena ignores it; `mallctl` does.

Never giving memory back is the smoothest. But the process would then always show its high-water mark, which hides a leak
from the soak and from the operator. What is kept is not perfect: 250-byte payloads, freed in random order at 4,000 a
step, still gave 33 ms. No queue of ours is freed like that.

**Wrong guesses.** A shorter decay, which looked promising in six drills, only moves the stall. And we had taken the lock for
a priority inversion, and made jemalloc's thread real-time. That let a purge take a core from our own threads for as long
as it lasted. It now has the same ordinary share as they do.

## Giving way to a mate that was no better off

In a few runs the primary decided that it had lost the peers' network. We had suspected the drill's withholding wire. A
log of each round of the inquiry, beside the length of the queue for sending, showed something else: 3,500 packets had been
waiting 250 ms for the helper thread that sends them. Our own probes were among them. The mate's go over the link instead,
and were answered, three of three in each round.

The rule already said that silence counts only while we are listening. It also needs that we have spoken. Now an inquiry
begins again whenever a packet has waited 10 ms inside the process, to be sent or to be read (`PeerNetwork::Lags`).
That alone was wrong: with a helper frozen for good, the primary stayed mute and never gave way. So after 200 ms without
progress the loop stands still with its helper, and the mate takes over.

## Where the bytes went

jemalloc's own figures for `half-reassembled-2`, with 2,010 MB held, in MB:

| | allocated | in slabs that are in use | free, not yet purged | resident |
| --- | --- | --- | --- | --- |
| before the holes fill | 2,133 | 2,135 | 12 | 2,205 |
| 2 s later | 1,883 | 2,422 | 175 | 2,570 |
| 4 s later | 1,506 | 1,979 | 925 | 2,802 |

Holding cost only 10%. The rest came with draining, while less and less was allocated. Each message was copied to fresh
memory, because the slabs of its fragments were pinned by fragments of other messages, or were free but not merged. No
setting cures the pinning, so the copy went: an assembled message is the list of its fragments (`Payload::Join`).

Then we tried awkward sizes, which the benchmark's 8,000 bytes had spared us. jemalloc has four sizes to each doubling, and
adds a page from 16 KB on. So a large message is now always held in pieces: a send as the fragments that it will leave in,
a delivery in pieces of the same size class. Peak memory as a share of 1.3 × held + 200 MB, one run each:

| | at first | not copied | and in pieces |
| --- | --- | --- | --- |
| half-reassembled, 4 GB | 105% | 83% | 81% |
| unread, 8,000 B, 4 GB | 79% | 82% | 82% |
| unacknowledged, 8,192 B, 2 GB | | 93% | 82% |
| unacknowledged, 16,400 B, 2 GB | | **106%** | 82% |
| unread, 16,400 B, 2 GB | | 91% | 80% |
| unacknowledged, 1,024 B, 4 GB | | | 93% |
| unread, 1,017 B, 4 GB | | | 93% |

The last two are the worst case that is left: one piece, just too large for its class. It is rounded up by a quarter,
which is inside the limit however much is held. Finer classes would need an allocator of our own, safe across threads; we
did not build one. Nor does anything move a payload. So a load that frees most of one small size but leaves a few in every
slab, and then fills up with another size, can still exceed the limit.

## Out-of-order data stopped at 1,373 MB

That is 512 chunks for each of 2,000 associations, which is all that usrsctp keeps outstanding. It was never our limit. The
benchmark now uses 8,000 associations for that kind.

## Where it stands

All 54 runs at `b7be8fc73a` passed, and are in [performance](../drill/README.md#the-benchmark). So did 48 at `85833c9ddb`.
They ran on six virtual machines of eight cores. By then the detector also bore with a late loop ([detection](detection.md)), so
the lack of needless takeovers is not the allocator's doing alone. The turns are shorter too: `out-of-order-1` had had turns of up to 61 ms, and
in the first four runs after the change none was above 13 ms. With 4 GB there are still some of 10 to 27 ms.

| offered, GB | takeover, ms: least | median | most | redundant after, s |
| --- | --- | --- | --- | --- |
| 0 | 22 | 26 | 28 | 0.054 to 0.12 |
| 1 | 24 | 32 | 40 | 1.3 to 2.9 |
| 2 | 27 | 32 | 44 | 3.5 to 8.6 |
| 4 | 25 | 39 | 68 | 8.3 to 25 |

**`full-windows` failed three times in those two passes' six runs**, by waits of 21, 22 and 42 s where 20 are allowed. It had passed
with 12 to 15 s before, so we suspected the pieces, and ran one seed on both versions, one after the other, on all six machines:

| worst wait, s | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| `42f56a4` | 22.4 | 26.4 | 30.8 | 39.1 | 32.1 | 20.2 |
| `89386d1` | 25.8 | 24.5 | 28.2 | 36.3 | 20.4 | 17.7 |

So the machines had become slower, and not the code. But the loop is saturated while it drains 4 GB beside live traffic, a
WAL and a catch-up, and its profile is flat: 28% our own code, 28% the kernel, 16% copying and 18% TLS. We found nothing cheap to take out.
That was the wrong place to look: see [draining](draining.md).

At `a32efc6` all 48 runs passed again, and those are now in the table. With 4 GB, takeovers took 26 to 43 ms and redundancy 8 to 18 s. Memory rose from 85% of
its limit to 89%, probably because a catch-up may now fall further behind. We did not measure the worst size again; by our count it would be near 97%.
