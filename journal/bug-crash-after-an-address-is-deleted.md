# Four packets from any peer crashed both machines

Review: B16. Found by an outside review. Status: mended.

**How it showed.** A peer names an address that we have no path to. It gap-acknowledges some chunks, deletes its first address by ASCONF, and reneges
on one chunk. The primary died in `Paths::DataPathTo`, and the same packets then killed the survivor.

**Cause.** When the addresses are renumbered, every chunk is given destination 0. One that was reneged on was then in flight to a destination that had never had DATA.

**Fix.** Such chunks also lose their size, as inherited ones have none, so that reneging makes them lost and they are sent anew.

**Test.** `Renumbering.OvertakenSackAfterADeletionDoesNotCrashTheGateway`. The hostile peers that found it are now `sctp.hostile_peers`; without the fix they fail at seed 4.

**Cost.** None.

Attacked: 120,000 more seeds of the hostile peers found no crash.
