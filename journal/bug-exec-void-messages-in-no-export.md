# The export omitted void messages while the successor ran

Found by the outside test of the connectors (connect-7). Status: mended.

**How it showed.** A Diameter client was restarted with ten requests open. Their answers were kept from the successor, and `mailbox export` printed nothing until that had ended too. So it was with the messages that a Reset makes void.

**Cause.** Their copies went into the successor's ring. A copy there is not in doubt while its program lives, since that may yet finish it. It also leaves with the ring.

**Fix.** Such copies form a run of their own, which is never at work. So they are listed at once, stay for 72 hours, and can be dropped.

**A mistake on the way.** The first version sent such blocks with no run. But the library holds only a run's changes while no gateway serves, so a takeover would have lost them. The run is now an even number, which no program's is.

**Rejected.** To set them aside: each restart under load would raise an alert. A mark in the ring's block: the copy would still leave with the ring.

**Cost.** A block of them amid the ring's ends a file early, if they move to the disk. A primary of 3.0.0 takes that run for the program's, until it next hears of the real one. That is within a second, once the program has read something.

**Test.** `test_a_void_message_is_in_doubt_while_the_successor_runs_and_until_it_is_dropped`.
