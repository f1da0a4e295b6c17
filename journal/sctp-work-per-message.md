# SCTP's work for each message

With 20,000 associations a shard's time went on waiting, and not on computing. So we removed the waits one by one: for the vector unit, for cold lines, and for copies.
Each section says what one change gained by itself.

## The hash and the CRC left the vector registers dirty

libxxhash took 10 to 13% of every thread that makes or reads a payload, although a benchmark of it took 30 ns. The samples lay on its first AVX-512 instruction.
Debian 12's libxxhash 0.8.1 and ISA-L 2.30 return without `vzeroupper`. A Sapphire Rapids core then saves the upper halves at our next SSE instruction, and restores them at the next call.
The benchmark had no SSE instruction in its loop, and an EPYC has no such cost. With one in the loop:

| ns for a call | 250 bytes | 800 bytes |
| --- | --- | --- |
| XXH3 | 278 | 316 |
| XXH3, then `vzeroupper` | 31 | 46 |
| CRC-32C | 52 | 298 |
| CRC-32C, then `vzeroupper` | 51 | 41 |

Half of that cost was charged to the callers, so `Bundler::EndPacket` and `Reassembler::AcceptMessage` had looked slow.

In `pair_speed` with 20,000 associations, on a shared machine and in alternating runs, the primary went from 4,198 and 4,181 ns a message to 3,271 and 2,688. The standby went from 1,798 and 1,846 to 1,373 and 1,122.

## A pipeline in place of bursts of prefetches

A visit to an association reads about 27 cold lines: 11 of the TCB, 12 of the living half, and its queues. A message makes 1.2 such visits and some smaller ones, so about 40 lines in all.
The shard asked for the lines of 32 associations at once, and then worked on them. But a core has only 16 misses under way, so it stood still in the prefetches: 350 ns a message.

`Pipeline` runs each step two items ahead of the next, so the misses overlap with the work. At the same time a shard's sums for a peer came to be found by the account's number, and no longer by a hash of its address,
which took that function from 105 ns to 42. With these two and [the pages of streams](streams-in-use.md), the primary went from 3,073 and 2,859 ns to 2,179 and 2,241. They were not timed apart, and the machine was busy, so a third of that may be noise.

**It hid less than we had hoped.** The functions that prefetch still take 5% of the pool's time in the whole gateway. In `pair_speed` most of their samples lie on the first line of each object, which is a miss of the TLB.
There `thp:always` takes the primary from 2,215 ns to 1,586. In a drill only 32 of the gateway's 113 MB were in huge pages, and 56 a second earlier, so something had split them again.
We suspected the allocator's purges. But at a lower load about 60% stayed in huge pages, with or without `dirty_decay_ms:-1`, so that is not shown. Which pages hold the associations is not known.

## Packets for each message

`pair_speed` at 600,000/s counts them exactly. The peers send 0.57 for each message, whatever we do.

| a routine SACK waits | packets out for each message |
| --- | --- |
| 25 ms, if the association has over 16 packets a second (as it was) | 0.62 |
| 45 ms, likewise | 0.57 |
| **25 ms, for every association** | 0.56 |
| 45 ms, for every association | 0.52 |
| the same, and for up to 2,000 bytes | 0.51 |
| 70 ms, for every association | 0.50 |

Two fifths of the messages belong to associations with under 16 a second, and each of those had a SACK of its own. A wait finds company for few of them, but they are many.
We kept 25 ms, which is what the manual has promised, and leaves a peer with a timeout of 100 ms the same margin as before. It applies only above 180,000 packets a second.

One run each of `ten=400,cut,cards` over UDP showed no change of processor time: 6.3 µs a message with the first, third and fourth row. Lone SACKs are all of one size, so GSO probably makes them the cheapest packets.
The worst stalls were 1,283, 411 and 675 ms, which is within their usual spread. Over IP each packet costs 4.6 µs, so the gain should be 0.3 µs a message there. That was not measured.

The floor is about 1.0 packets a message, since nine in ten carry DATA, and only making DATA wait saves those.

## Where it stands

At 500,000/s over UDP on six shared Intel cores, without whole-program optimisation, a message took 8.4 µs of the gateway's threads. These are shares of the pool's time.

| | % | what would cut it |
| --- | --- | --- |
| the kernel | 44 | |
| waiting for associations' lines | 5 | TCBs and living halves in slabs of 2 MiB that are never purged; fewer lines, by sharing one `PeerGroup` |
| hashing payloads | 3.6 | A third is the check of a payload that was made a microsecond earlier, as it goes into the log. |
| the allocator | 3.5 | |
| CRC-32C | 1.6 | |
| comparing applications' names | 0.9 | a number in the TCB |
| the sums for each peer | 0.8, and 1.5 of the loop | With 12 shards and 100 peers, nearly every message makes a record of 136 bytes. 40 would do. |

No other function of SCTP has 1%. So none of these is worth more than 0.3 µs, and all together about 0.8.

Three ideas were not tried.

- **A SACK that waits for the application's answer.** Real signalling answers most requests within 10 ms, so a quiet association would send one packet in place of two, at any load. The workloads' two directions are independent, and cannot show it.
- **A timer that fires for nothing.** The retransmission timer is not moved when it is restarted, so each association that sends is flushed every 300 ms in vain. That is a seventh of all flushes.
- **The sweeps** of queues' ages, of exposure and of needs take 2% of the loop, whatever the traffic.
