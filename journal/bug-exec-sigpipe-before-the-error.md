# Under `hitless exec`, the first send after an ABORT can raise SIGPIPE

Review: new, found by attacking [the fix for writes that meet an ABORT](bug-exec-writes-that-meet-an-abort.md), which made it common. Status: open.

**How it shows.** A program with a one-to-one socket subscribes to failed sends, and its peer aborts. Its next `send` gives `EPIPE` and SIGPIPE, where Linux gives `ECONNRESET` and no signal.
A program that has left SIGPIPE alone dies. Sending every millisecond, one had the signal after 9 of 20 aborts, and after all 20 with `--write-behind`. Without the subscription it was 0 and 1, and before that fix none.
If no gateway answers, a `recv` also waits for the error until one does.

**Cause.** `Stack::End` takes the association from the socket at once, but the socket has its error only a round trip later. In between, `Send` finds neither.

**Not tried.** `End` could leave the error for `Send` at once, and make only a receive wait. Until then, ignore SIGPIPE or send with `MSG_NOSIGNAL`, and take `EPIPE` for the association's end.

**Test.** `test_the_first_send_after_an_abort_raises_no_sigpipe`.
