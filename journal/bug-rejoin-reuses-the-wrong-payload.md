# A rejoin reused the wrong payload if messages ended in their own CRC-32C

Review: B13. Found by an outside review. Status: mended.

**How it showed.** A deposed primary had a send that was never accepted, and its successor had another of the same length under that TSN. After the rejoin the standby held the wrong one.

**Cause.** A payload stood in its range's digest by its CRC-32C, and all messages of one length that end in their own have the same.

**Fix.** It stands there by 32 bits of its XXH3, which is not linear. Two payloads still agree by chance once in 2^32.

**Test.** `Rejoin.SendsThatEndInTheirOwnChecksumAreToldApart`.

**Cost.** The digests differ from those of c223497, so a rejoin between the two versions sends every payload again. The gateway needs `libxxhash-dev` to build. We did not measure the speed.

Attacked: 240,200 pairs of payloads that differ in one bit, of up to 64 KiB, ending in their own CRC-32C, CRC-64 or XXH3, or all zeros. No pair had the same checksum, and cutting one into pieces never changed it.
