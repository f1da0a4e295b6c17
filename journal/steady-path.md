# A shorter way for the ordinary message

**Decision.** An association on which nothing unusual is happening skips its upkeep and predicts its packets, as TCP does. Its state stays in
small classes, and the loop asks the cache for it a batch ahead. The primary's cost for a message fell by about two fifths, and the loop no longer limits the rate.

## The problem

At 400,000 messages/s the primary's one loop was saturated while half of its machine was idle ([lean-load](lean-load.md)). No function had 4% of its profile.
A drill could not tell a gain of 5% from noise, and needs 24 cores. So we first built `pair_speed`, which runs two real nodes and the client library in one process, on a
simulated clock, with no socket and no encryption. It plays the traffic of `surge` at 600,000/s on 2,000 associations, and checks every message.

## The options

| | |
| --- | --- |
| Flat state, three cache lines for an association, as in our prototype | Not built. The prototype had no fragments, multihoming or AUTH. With them it would be a second SCTP beside the first. |
| Several state threads | Not built. An application's commit is atomic across associations ([one-log](one-log.md)). |
| Payloads written once, into the log | Not built. Gigabytes may be held for minutes, and would have to move out of that ring. Copying is 11 to 15% of the loop, so that is the most to gain. |
| **Leave out what cannot apply, and fetch the rest early** | Chosen. |

## What was done

- **Steady associations** (`association_steady.cc`). Heartbeats, steering, shutdown and resumption have nothing to do before a known time, so a turn no longer asks them.
  A SACK without gaps and the next DATA take a short path, which makes no decision of its own. Anything else ends the steady state, and so does a second's passing.
- **Checksums on demand.** Only a rejoin compares payloads. A checksum is now taken when a payload joins a long queue, or else when it is asked for.
- **Looking ahead.** For 32 packets, sends or facts at a time, each step fetches what the next will read: the table's entry, the association, the ends of its queues, the payloads.
- **Fewer walks and allocations.** A commit walks the mailbox once, records are encoded without being zeroed first, and the allocator's thread cache holds a whole turn's payloads.

These are nanoseconds a message on the primary, for three seeds. The builds took turns on a busy virtual machine. Another was twice as fast.

| commit | with | primary | standby |
| --- | --- | --- | --- |
| c20986a | payloads' checksums on demand | 1,632 · 1,998 · 1,796 | 747 · 891 · 828 |
| 03b69a6 | deliveries' too, and the thread cache | 1,596 · 1,716 · 1,583 | 723 · 746 · 771 |
| b941ee4 | steady associations | 1,298 · 1,360 · 1,196 | 562 · 597 · 526 |
| be4759c | one walk for a commit | 1,156 · 1,255 · 1,200 | 486 · 546 · 519 |
| 174bd3d | other work, not on speed | 1,312 · 1,236 · 1,358 | 561 · 520 · 589 |

Each row also has whatever else was changed meanwhile. We have no figure from before the first row.

## What did not earn its place

Seven more seeds, with each change on top of those above it:

| | median | range | |
| --- | --- | --- | --- |
| 174bd3d | 1,256 | 1,151 to 1,312 | |
| 24 MiB of huge pages for the loop (094e02e) | 1,174 | 1,052 to 1,289 | removed by db01e70 |
| fetching the tables' entries too (a7bdcb9) | 1,101 | 1,032 to 1,187 | kept |
| direct-mapped caches for tags and for peers' shares | 1,063 | 971 to 1,153 | not kept |
| that, without the huge pages | 1,116 | 991 to 1,155 | |

**Huge pages** are worth about 5% here. In drills at 600,000/s the loop was 80 and 81% busy with them, and 72 and 82% without. They took a hundred lines of hooks in the allocator.

**The caches** gained less than the noise, and took an idle association over its 3 KB.

## What we guessed wrong

We suspected two lookups of the same association, and the checksums. The largest step was neither, but the upkeep that found nothing to do.

We also believed that we were prefetching. The compiler takes a function that only prefetches for one that does nothing, and had removed some of the calls (65423f3). Use `PrefetchLine`.

In real processes the loop spends 0.75 to 1.3 µs a message, where the benchmark showed 0.6. It also copies from and to other cores' caches, and wakes threads.
The limit is now [the packets](highest-rate.md).

```sh
cmake --build build --target pair_speed && build/test-bin/pair_speed --seconds 2    # a few seconds
```
