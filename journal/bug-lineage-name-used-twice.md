# An older arbiter made a cold start use a lineage's name again

Found by the outside test of the disks. Status: partly mended.

**How it showed.** A site lost power with 1,000 SACKed messages unread, and a bad block set the arbiter back. The gateways spooled their WALs, and founded a lineage with the spooled one's name.
Its spools then passed for the living lineage's. They were never offered, and were deleted with a later spool of that name.

**Cause.** The name was the record's epoch plus one, so it was as unique as the arbiter's memory.

**Fix.** A cold start skips epochs: `pair/lineage_names.h` has the rules. The record says how many were skipped, so a spool can still be exact, and the history keeps its 64 places.

| option | why not |
| --- | --- |
| Begin above what the present machines know, and no more | An absent machine may have the name. It would then follow the new lineage, and drop its copy. |
| A new cluster id at each cold start | Nothing orders two clusters, so a library would stay with a stale primary. |
| The time of day alone | It trusts the clocks of a site that has just lost power. |

At first the step was only random. A name then recurred once in 500 times if the arbiter and the founder's own disk had both forgotten it while the mate was away.
Nothing but the clock is left to tell two such cold starts apart. So the name is now the time in seconds, if that is above the known epochs.

A founder that has heard nothing of its mate's epochs draws its random step from a thousandth of the epochs that are left below 2^31. That is two million at first, so a name recurs once in a million, and not once in 500.
The range shrinks as it is used, so a million such cold starts do not use up the epochs: `LoneFoundersWithResetClocks.*`. One wide step leaves the record up to 24 days ahead of a sound clock.

**Still open.** With an unusable clock the step is still only random. That takes a clock that was reset, or a record that has skipped ahead of it: each restoration adds 10,000 to the next cold start, which the clock makes up in three hours.
A random part of 64 bits would end it, but changes the formats of the WAL, the spool and the application's protocol.

**The order of spools.** A single gateway offered the spools of several lineages in random order, because it sorted them by their random cluster ids.
They are now sorted by their first epochs, and a new cluster begins above every epoch that its machines know of. Leftovers are dropped in the same order.

**Tests.** `ForgetfulArbiter.Makes*`, `FounderThatHasForgottenToo.*` and `Spools.OfSeveralClustersComeInTheOrderOfTheirEpochs`. The original cases pass, with the bad block and with a restored copy.

**Cost.** Epochs have eight digits or more after a cold start. A mate of 2.0.0 calls its spool inexact after one.
