# With adoption, nothing repeated a SACK that had died with the standby

**Found by** [the workloads at their full scale](workloads-at-full-scale.md). In `adoption` the standby lost power while the busiest association wrote to it, and messages waited 1.54 s.

**Cause.** When the mate leaves, a sweep repeats each last SACK that went through it. But it asked whether that SACK's *path* had become unusable, and another would now be chosen.
With adoption the primary takes the address over, so the path is as good as ever. The same held if the mate was back before the sweep had come to that association.

**Fix.** `ReplyPath` remembers during which stay of the mate its last SACK went through that. The SACK is repeated once that stay is over, whatever has become of the path.

**Cost.** One SACK for each association whose last went through the standby, at the sweep's pace of 64 in a millisecond. Without adoption they were sent before too.

**Tests.** `SackPath.IsTakenOnceMore*`.

## A lead that we left

While our answers are late, a duplicate does not put the standby's path in doubt. We read that again, and changed nothing. The SACK for a duplicate is never routine, so it leaves by the primary's own port.
A port that is dead also fails the check of the standby's peers, and the primary then sends all SACKs itself. Until then, an overload and a dead port together cost a timeout for each message.
To doubt the path would send a heartbeat for each association in every hiccup, and take the standby's help away just then.
