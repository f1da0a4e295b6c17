# An older arbiter made a cold start use a lineage's name again

Found by the outside test of the disks. Status: mended.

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

**A random id.** With an unusable clock the step is still only random. That takes a clock that was reset, or a record that has skipped ahead of it: each restoration adds 10,000 to the next cold start, which the clock makes up in three hours.
So a lineage also has an id of 128 random bits, which the record, each segment of the WAL and each frame of a spool append to their fields. Two lineages with one number and different ids are different, so the earlier one's copies are spooled and offered.
Applications still see only the number. That is enough for them, because a message's name also has its association's random tags. What version 2 has written has no id, and is judged by its number.
The id is the founder's incarnation and the id of its WAL, which are both drawn anyway. A third draw would have changed the history of every pinned seed.

**The order of spools.** A single gateway offered the spools of several lineages in random order, because it sorted them by their random cluster ids.
They are now sorted by their first epochs, and a new cluster begins above every epoch that its machines know of. Leftovers are dropped in the same order.

**Tests.** `ForgetfulArbiter.Makes*`, `FounderThatHasForgottenToo.*` and `Spools.OfSeveralClustersComeInTheOrderOfTheirEpochs`. The original cases pass, with the bad block and with a restored copy.

**Cost.** Epochs have eight digits or more after a cold start. A mate of 2.0.0 calls its spool inexact after one.
