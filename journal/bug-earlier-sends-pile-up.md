# The library kept every copy of a send that failed again and again
Review: new, found by attacking [the deposition's fix](bug-deposition-drops-sends.md). Status: mended.

**How it showed.** A program that commits each `SendFailed` again, to an association that has ended or is closing, made `EarlierSends` grow without bound: 500 copies after 500 rounds.

**Cause.** The gateway settled an ended association's sends only when none of its notices was left, and such a program always has one. It settled a closing one's only as far as the peer had confirmed.

**Fix.** The mailbox knows the numbers of the failed sends that it holds, and `Settled` reaches to just before the first. For a closing association it gives that as a range after the last send that was queued.

**Test.** `Resender.*`.

**Cost.** 16 bytes for each failed send in a mailbox, and a list appended to `Settled`. An application that leaves one such notice unconsumed still keeps the copies after it; the library consumes an association's events in order, so the gateway holds those too.

Attacked: read for a send that is settled with neither a confirmation nor a committed notice, and none found. The simulator's classes with workers and rollbacks, and the rig's `twins`, accounted for every send.
