# An upgrade from 1.0.0 revived a lifted block, or lost a stored one

Found by the outside test of the operator's work. Status: mended.

**How it showed.** A machine tried 2.0.0 and went back, and the block was lifted under 1.0.0. The later upgrade aborted six of six associations. If both machines instead booted into 2.0.0 after a power cut, the blocked peer got in.

**Cause.** 1.0.0 keeps no record of what it lifts, so the old `blocks.json` won. Its own blocks have no id, and the note passed over those.

**Fix.** `RecallBlockNote` empties a note that is older than a segment of 1.0.0, which leaves one in either role. Blocks without an id are noted apart, with their lineage, and count once that has ended.

**What failed.** To empty the note changed nothing at first. The guess was that a standby of 1.0.0 leaves no segment, so two more rules were written, by the lineage and by the socket's date. That changed nothing either, and they are gone.
A trace showed the second source: the WAL of 2.0.0 that the machine had left when it went back. An emptied note now takes nothing from a WAL until the node has been current.

**Tests.** `BlockNote.*` in `tests/host`. `tests/operations/test_upgrades.py` needs `HITLESS_EARLIER`, so `make test` skips it.

**Cost.** The note has three more keys, which 2.0.0 ignores. The rule compares the times of two files, so a clock that is set back between the two versions can hide the later one.

**What the outside test of the fix found.** A standby of a 1.0.0 primary was away while a block was lifted and the lineage ended. It brought the block back. What a node has only heard from its primary now counts only if it begins the next lineage itself, and a node that sees such a block go notes its made-up id as lifted. The note has a fourth new key for that. By the code, a stale WAL of 1.0.0 can still revive a block if no later version saw it lifted.
