# The outside check excused too much, and checked too little

Found by the outside test of the clients' record, which had a stricter checker of its own. Status: mended.

| it was | it is |
| --- | --- |
| A stopped reader excused any wait in its direction, for the whole fault. | It excuses the time until it reads again, or until a backlog has been read. The 3 s count from then. |
| A death could set aside 256 answered messages, or 17,408 for a program that answers late. | One beside each unanswered one, and three for each thread that has other effects. Never over 256. |
| A death could set aside any 256 unread messages. | One for each association, unless the program's effects cannot be seen. |
| A late spool could break a stream's order. | That is a finding. |
| A spool could repeat anything to another process, if it was flagged. | Not what was released, nor what a living instance has committed. |

**New checks.** Nothing comes again after `Finish`. No send fails on an association that lives, comes back before it was made, or changes its name. No two workers have one seat.
The table has each commit that was on the wire before a message, and all workers see the writes of a key in one order.
The application receives only when its descriptor is readable. It checks each event against those before it (`event_rules.h`), and that a full queue becomes writable.

**Not taken over.** The other checker's application also aborts associations, holds some back, sends beside its commits and counts each association's messages in its checkpoint.

**A false alarm.** The check of spools first reported 8,446 repeats. The rig's application had taken the empty `Accepted` after `Lost` for all its open commits, so it now heeds that event's first ticket.

**Tests.** `selftest` still finds its 17 planted errors, and none is planted for the new checks. The two of the table fired at once when we logged a table before its `Resumed`.
