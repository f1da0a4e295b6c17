# `feed` did not wait for a replaced twin that lived on

Found by the outside test of `hitless exec` (exec-8).

**How it showed.** Twins without a contract stored their messages every 12 s. The replaced one woke and lived on. The operator fed back what its store lacked, and all 20 messages were stored twice.

**Cause.** The gateway trusts a twin that has learnt of its deposition to act on nothing. But the sidecar ended its program only for open reads, and a read in doubt is no longer open after a rest.

**Fix.** A program that is replaced is ended if it has ever left a read in doubt. No time excuses one, since nothing says how long a program keeps a message. A planned stop is exempt: the program may store what it holds, and is killed a second later.

**Cost.** A twin without a contract is restarted after each deposition, and so is one after `mailbox skip`.

**Test.** `test_a_replaced_twin_stores_nothing_that_is_fed_back_from_its_reads_in_doubt`.
