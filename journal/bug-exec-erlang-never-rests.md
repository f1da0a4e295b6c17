# An Erlang program never rests

Found by the outside test of the connectors (connectors-15). **It is not mended.**

**How it shows.** An echo server under `rest` answers 2,000 messages, idles, and is killed. All are set aside. None is lost.

**Cause.** The scheduler that has read sleeps on a futex while another thread polls, so it stays at work.

**Why it stays.** From outside, that sleep is the sleep of a scheduler whose process holds a message on a timer or in a mailbox. To take it for a rest would [finish messages that are in hand](bug-exec-wait-that-is-no-rest.md). `answer` is true for such a server, and needs no rest.

**What was done.** The log says so after 5 s without a rest, and names `answer`. The manual does too.

**Test.** `test_the_log_says_so_if_a_program_never_rests`.
