# A rewrite of the WAL began in the midst of a drain

**Found by** the outside test of the peak, as its second lead: one control of `ends_amid_a_rewrite.py fill` waited 3.3 s.

**Cause.** The WAL is rewritten when it is twice the state, so a backlog that drains brings that about. It is to wait then, but it looked for a drain only once a second, and a gigabyte can half drain in that time.

**Fix.** It compares the present size with the last two samples whenever a rewrite is due.

**What failed.** At first that also held the rewrite back once the backlog had gone, which two tests showed. It now waits only while more than `wal.slack` is held.

**Test.** `TwoDisks.NoRewriteBeginsWhileABacklogDrains`.
