# Under `hitless exec`, `recvmmsg` swallowed the end of an aborted association

Review: new. Found by a tester. Status: mended.

**How it showed.** A peer sent two messages and aborted. `recvmmsg` returned both, and the socket was never readable again.

**Cause.** The call had taken the socket's error for its third message, and could report only the count.

**Fix.** After its first message the call leaves an error to the next one, as Linux does.

**Test.** `test_recvmmsg_leaves_the_error_that_follows_its_messages_to_the_next_call`.

**Cost.** None.
