# A held message keeps a checksum

Each piece of a payload takes a checksum when it is made, and `Payload::view()`, the only way to its bytes, checks it. One flipped bit is put right in place.
Wider damage ends the process, so the mate's copy or the WAL's takes the place of the damaged one.

## The problem

A message can be held for hours while its application is away. Packets, the link and the WAL all have checksums, but each is computed afresh from memory.
So a bit that flipped in a held message was delivered, and could be copied to the standby and the disk with a good checksum around it.
A payload had room for a checksum, but took it only when a rejoin first asked.

## What to do with one that fails

| option | why, or why not |
| --- | --- |
| Ask the mate for that payload over the link | It needs a message, a name for every kind of held payload, and a state in which one delivery or one association waits. It does nothing for a lone primary. And a payload is read in the middle of encoding a packet or a snapshot, where nothing can wait. Not built. |
| End the association | It loses a confirmed message of which a good copy exists. |
| **End the process** | A takeover, or a resumption from the WAL, already replaces every payload by the other copy's, and is the best-tested path that we have. Memory that has lost several bits is no place to go on serving from. |
| **First try each single bit** | That is by far the commonest fault, and it can be put right with no other copy at all. So it costs a lone primary nothing. |

The search hashes a piece of n bytes up to 8n times. Whatever is held for long is in pieces of at most one packet, and larger ones are not searched.
Wider damage passes for one bit with a chance of 8n in 2³², which is one in two million for 250 bytes.

The checksum stays XXH3, because a rejoin compares it with a mate of the former version. A CRC would find the bit without a search, but
[gives the same value](bug-rejoin-reuses-the-wrong-payload.md) to all messages that end in their own CRC.

Copies are checked too, since a payload that is cut or joined is read through `view()`. Two callers wanted only a chunk's size, and no longer ask for its bytes.

## What it costs

`pair_speed`, with 2,000 associations and messages of 250 bytes, under `perf`. Its times varied by a third from run to run on a busy machine, so these are shares of the primary's time outside the kernel.

| XXH3 | share | 250 bytes | 1,400 bytes |
| --- | --- | --- | --- |
| inlined, with SSE2 | 14 to 15% | 18, 24 ns | 343, 390 ns |
| **libxxhash's own, which picks the widest vectors** | 6 to 7% | 11, 15 ns | 29, 31 ns |

A message is hashed when it is made, and again for each follower and for its delivery.

## What it does not cover

Association state, queues and code have no checksum, so the machines still need ECC memory. With `wal.always = false`, wider damage to the last copy ends the process that holds it.

The tests flip each bit of a payload in turn (`HeldPayload.*`), and damage a message in the memory of a running primary (`tests/stored/test_memory_faults.py`).
