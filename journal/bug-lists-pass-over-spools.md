# Two lists said nothing of what the gateway knew of its spools

**Found by** the outside test of the operator's tools (tools-11 and tools-12).

**How it showed.** While the set-aside messages were in a spool, `mailbox export --set-aside` was empty and exited with 0, and
`mailbox list` said that there were none. `spool list` showed a late spool like one that the application would get.

**Cause.** Only the plain `mailbox export` looked for spools. `spool list` read only the files, which do not say whether they are late.

**Fix.** Every listing of the set-aside messages makes the same check, prints what it has, and fails. A pool's own spool counts too,
since no application reads it, and so do a pool's messages that wait for room in the list. `spool list` takes `late` from the running gateway.

**Cost.** A script that lists the mailbox before it has removed those spools now gets the status 1.

**Tests.** `tests/operations/test_spooled_lists.py`.
