# `exec_pair/under_load` failed by chance

Found by CI: a successor's first read was 617 where 614 was due.

**Cause.** The test took the program's lines on standard error for a whole record of its reads. Those lines wait for the commit, and die with `hitless exec` if it is killed just after that commit. This is inferred from the values; the failure was not reproduced.

**Fix.** After a kill of `hitless exec`, and only then, the lines may have a gap. The peers' records judge those requests. The bound of one unanswered request for each death stays, and such a request must now also be among those set aside, which the test had not asked.

**Cost.** None.
