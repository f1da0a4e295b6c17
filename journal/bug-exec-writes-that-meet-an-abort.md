# Under `hitless exec`, writes that met the peer's ABORT did not come back

Review: new, found by `make promises`; akin to B47. Status: mended.

**How it showed.** In a starved run of `exec`, peers aborted 74 associations. The program learned of each end, but 321 writes that `send` had accepted never came back as `SCTP_SEND_FAILED`.

**Cause.** The end of a socket waited for the writes that were on their way only after a graceful shutdown. After any other end the error overtook their failures.

**Fix.** Every end waits for them, if the socket subscribes to failed sends. The exception is the gateway's own failure, since there may be no gateway to ask.

**Test.** `test_writes_that_meet_the_peers_close_come_back_before_the_end[abort-*]`.

**Cost.** Such a socket gets its error one round trip later.

Attacked: a send within that round trip [raised SIGPIPE](bug-exec-sigpipe-before-the-error.md), which is mended. The error came after a takeover, a deposition, and the restart of both gateways.
