# The check of the promises reported false disorder among workers

Review: new. Found by a tester. Status: mended.

**How it showed.** `chaos` with `--set 'application="workers"'` reported thousands of `in_reordered` and `in_duplicate` after a cold start. The gateway was not at fault.

**Cause.** `check.cc` sorted the workers' tenures by generation, and generations begin anew with each lineage.

**Fix.** It sorts by lineage first, which it takes from the names of the messages that a tenure has received. Within one lineage the order is as it was, and nothing more is excused.
Beginning a new lineage wherever the generation falls would be simpler, but a worker that is late to take its `Resumed` makes it fall too.

**Test.** That scenario, judged by the checker before and after. And the records of `selftest` with workers, with 10 added to the generations before its cold start: the old checker reported 10,781 `in_reordered`, and this one just what both report without that.

**Cost.** None. The lineage of a tenure that has received nothing is inferred from the tenures before it.
