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
