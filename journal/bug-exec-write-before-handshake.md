# A write before the handshake could die with the machine

Review: B41. Status: partly mended.

**How it showed.** A program wrote to an association that was still connecting, and `hitless exec` was killed. The successor was given the association, whose stream then began without that write.

**Cause.** The gateway takes no send before `Up`, and a send that must not block cannot wait for it. `EAGAIN` would differ from Linux, and a one-to-many program has nothing to poll for.

**Fix.** A send that may block waits for the handshake. The other first writes are in the commit that consumes the `Up`, and a successor that meets the `Up` of a predecessor's `connect` aborts that association.

**Test.** `test_no_stream_begins_without_a_write_that_was_made_before_the_handshake`.

**Cost.** A peer sees an ABORT if a program ends in the middle of its handshake.

**What remains.** If such a `connect` claims an inherited association, there is no `Up`. Its first writes are lost if the machine dies within the round trip of their commit. That has no test: it was found by reading.
