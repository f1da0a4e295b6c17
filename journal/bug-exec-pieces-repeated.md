# Under `hitless exec`, a relay that read a message in pieces forwarded some twice

Review: new. Found by a tester. Status: partly mended.

**How it showed.** A relay with a buffer of 8 KiB was killed, or restarted, in the middle of a message of 56 KiB. Its successor began the message anew, so the peer got the first pieces twice. Nothing counted that.

**Cause.** A message counted as read only with its last byte. So the writes that its first pieces had caused were accepted ahead of the read.

**Fix.** A message that the program has begun counts as read in the commit of a write that may stem from it: one to the same association, or one that begins with bytes from the message's beginning. It then fares as if the program had had a buffer for all of it: a planned restart waits for it, and `reads_maybe_lost` counts it.
Signaling messages are left as they were, since a program acts on those only whole.
To go on at the offset would lose nothing, but a program that reads a header first would take the rest for a message, and the sidecar cannot tell the two kinds apart.

**What is left.** A relay that rewrites each piece for another association still repeats them. The first attempt let any write count, and failed `test_all_that_was_unread_reaches_the_successor*`:
it lost a message of which a program had only read a header before an unrelated write. Both programs make the same calls.
A `MSG_PEEK` is still no read, since a program may peek at a message and leave it for long.

**Tests.** `tests/exec_pair/test_pieces.py`. Its case `rewritten` is expected to fail.

**Cost.** The rest of such a message is among the [last reads](bug-exec-last-reads.md) of a program that dies, or outstays a planned restart. That holds too if a write to its association had nothing to do with it.
