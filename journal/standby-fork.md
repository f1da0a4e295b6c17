# Snapshots in shards, and the standby's forks

**Decision.** A shard restates an association's image itself, just before that association's first fact. The log marks each shard's part of a batch, and the standby applies the parts in a fork.
The standby also examines, relays and sifts the peers' packets in a fork, and the link carries packets in lists.

## The problem

At 600,000 messages a second the WAL begins a segment every second or two. Until its snapshot had reached an association, the shards referred all of that association's work to the loop.
The standby's loop took 1.3 to 1.7 µs for each message, and so was full near 700,000 a second. After a rejoin it also handled every packet, since a peer that has had no timeout stays with its first address.

## Snapshots

| option | why, or why not |
| --- | --- |
| A walk for each shard, as first designed | The snapshot would have to know the shards, whose number differs between the machines. The walk is about 1% of the loop once the shards have taken the busy associations. |
| A mark in each TCB | Several snapshots run at once, and one that is abandoned leaves its marks. |
| **Each task keeps the set of what it has restated, and the loop joins the sets** | The shared sets are only read in a fork. It needs only that an association stays with one task. |

An association that holds chunks is still referred, since those must be restated just before the fact that assembles them.
The rule that let images outrun the pacer has gone: it existed only to end the referrals soon. The opposite now pays. Under a heavy log the walk waits up to 250 ms,
in which the shards restate most images and the peers acknowledge the sends that were in flight. In a drill at 300,000 a second, no segment then restated 50 KB of sends.

## Parts

| option | why, or why not |
| --- | --- |
| The standby sorts the facts by association itself | The loop would read every record, and deliveries would have to be merged into the primary's order. |
| A list of lengths in `link::Facts` | Each follower has other offsets, because snapshots are mixed in. |
| **A record of 11 bytes before each part** | It travels with the bytes, and any reader may skip it. It needs format level 3.0. |

A task stops at the first fact that it may not apply, and the loop takes the rest of that part after its join. So the standby needs no referrals, and a fact that does not fit is judged in one place.
Each task also copies its part for the standby's WAL, while those bytes are in its cache.

## Packets

Examining a packet only reads the store, so any task takes any batch, and the batches stay in order. The tail keeps the batches by reference.
It used to be compared with the log after 5 ms. At the highest rates a relay takes longer than that to come back as facts, so most packets would have been copied and compared twice. It now waits 20 ms.

`link::Relays` carries a list. So did `link::Emits`, until [that way was given up](takeover-at-the-peak.md#the-tail-chunk-by-chunk). A mate of an earlier release gets single messages.

## A wrong guess

We took the WAL writer's 0.57 µs a message for checksums and parity. They were 18% of it. 55% was `std::ranges::copy`, which GCC 12 compiles to a loop over single bytes when the source is constant.
With `std::copy_n`, and parity by whole lines, the thread takes 11 to 13% of a core at 400,000 a second, where it took 23%.
