# Under `hitless exec`, the first send after an ABORT could raise SIGPIPE

Review: new, found by attacking [the fix for writes that meet an ABORT](bug-exec-writes-that-meet-an-abort.md), which made it common. Status: mended.

**How it showed.** A program with a one-to-one socket subscribes to failed sends, and its peer aborts. Its next `send` gives `EPIPE` and SIGPIPE, where Linux gives `ECONNRESET` and no signal.
A program that has left SIGPIPE alone dies. Sending every millisecond, one had the signal after 9 of 20 aborts, and after all 20 with `--write-behind`. Without the subscription it was 0 and 1, and before that fix none.

**Cause.** `Stack::End` takes the association from the socket at once, but the socket has its error only a round trip later. In between, `Send` finds neither.

**Fix.** `End` leaves the error for a send at once, and only a receive waits for it.

**Cost.** A send within that round trip and one later call can both report the error, where Linux reports it once. `SO_ERROR` reads 0 meanwhile. While no gateway answers, a receive still waits for the error.

**Test.** `test_the_first_send_after_an_abort_raises_no_sigpipe`.

Attacked: the cases that showed it were run again, in all four modes and with the primary paused, and gave `ECONNRESET` and no signal. Someone else has only read the fix, for stale errors in reused slots and peeled-off sockets, and found none.
