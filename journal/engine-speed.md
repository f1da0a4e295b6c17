# What the engine costs

**Decision.** The SCTP engine's cost is mostly cache misses, so it fetches an association's whole state as soon as it has found it. Each
large hash table is 32 small ones, so that growing never holds up a turn. A message then costs the engine about 1 µs at 2,000 associations.

`build/test-bin/engine_speed N` runs two engines against each other, with no log, mailbox or socket: 250-byte messages
spread evenly over N associations, so nearly every message has a packet of its own. The machine was shared and busy.

**The guess** was well under 1 µs a message. The first measurement at 2,000 associations was 1.7 to 1.9 µs. The profile was
flat, and its top entries were trivial functions that happened to touch an association first: cache misses, one after
another. Two changes followed: prefetching the whole TCB and the whole living association as soon as each is found, and
emptying a two-byte list on the heap that was searched for every chunk sent (8% by itself).

| ns a message, in or out, with its SACK | before | after |
| --- | --- | --- |
| 60 associations | | 374 |
| 2,000, alternating runs | 1,384, 1,633, 1,159 | 817, 1,039, 1,041 |
| 128,000 | 3,104 | 2,741, 4,140 |

So the guess holds only while the associations fit the cache. The kernel's cost for the packet is several times more.

**The longest turn** mattered more. At 128,000 associations it was 12 ms during set-up and 25 ms in a takeover's sweep, against
32 ms of silence that count as a failure. Growing a hash table rehashes it whole, and four grew at the same count. Each is
now 32 tables that grow apart: 2.1 to 2.4 ms, and 1.0 to 1.9 ms. Part of the 25 ms was probably the benchmark's own doing, as it
then freed the old engine just before; a real successor has none to free.

A new engine starts in 0.1 ms at 2,000 associations and 1 to 2 ms at 128,000.

**Memory,** from `Footprint`, with the C library's allocator: 1,751 bytes for an idle association with AUTH; 328 for a held
message of 250 bytes and 331 for a queued one. That is 1.32 times the payload, just over the 1.3 that we aim for, and 1.05
times what the message is charged against its window. At 1,400 bytes a queued one takes 1.02 times its payload.
