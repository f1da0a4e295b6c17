# A program that exited with 0 lost the messages in its queue, and nothing said so

Found by an independent test of `hitless exec`. Status: mended by 2deffefe.

**How it showed.** A server had a reader for each association, a queue and four workers that asked a TCP server. Its handler of `SIGTERM` called `_exit(0)`, and the signal was sent to the program.
In six such exits at 500 messages/s, 17 of 487 messages were lost, and 32 of 488 in a second run. They were not answered, read again or set aside, and no counter or line of the log told of them.
`SIGKILL` lost none. d15bcc54 loses them too, but counts them in `reads_maybe_lost` and logs it.

**Cause.** `Commits::Conclude` took the status 0 for proof that every read is finished, unless a thread that has read is still at work. A reader that has queued its message is not.

**Fix.** An exit finishes the reads only if they do not outnumber the writes. The same server then lost none of 730.

**Test.** `tests/exec_pair/test_commits.py`, `test_an_exit_sets_aside_a_read_that_nothing_has_answered`.

**What remains,** by the code and not by a test: writes that answer nothing, or several answers to one message, can still hide a queued read.
