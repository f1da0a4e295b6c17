# A write before the handshake can die with the machine

Review: B41. Status: open.

A send that must not block, on an association that is still connecting, returns before the pair has the message: the gateway takes no send before `Up`. If `hitless exec` is killed then, or the handshake outlasts
the program by 3 s, the successor is given the association without those first writes. A send that may block waits for the handshake, and is safe.

`EAGAIN` would differ from Linux, and a one-to-many program has nothing to poll for. The fix left to try is to note the `Connect`'s context in the checkpoint first, so that a successor aborts that association.

**Test,** expected to fail: `test_a_write_before_the_handshake_does_not_die_with_the_machine`.
