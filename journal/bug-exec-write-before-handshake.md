# A write before the handshake could die with the machine

Review: B41. Found by an outside review. Status: mended.

**How it showed.** A program wrote to an association that was still connecting, and `hitless exec` was killed. The successor was given the association, whose stream then began without that write.

**Cause.** The gateway takes no send before `Up`, and a send that must not block cannot wait for it. `EAGAIN` would differ from Linux, and a one-to-many program has nothing to poll for.

**Fix.** A send that may block waits for the handshake. The other first writes are in the commit that consumes the `Up`, and a successor that meets the `Up` of a predecessor's `connect` aborts that association.
Every write offers a receipt, and waives it only if the association is still connecting *after* the write, since the handshake may overtake it.
If the gateway has no room for all the first writes, the checkpoint says so until it has, and a successor aborts that association too.

**Tests.** `test_no_stream_begins_without_a_write_that_was_made_before_the_handshake`, `test_a_write_that_the_handshake_overtakes_does_not_die_with_the_machine`,
`test_no_stream_goes_on_without_first_writes_that_the_gateway_had_no_room_for`.

**Cost.** A peer sees an ABORT if a program ends in the middle of its handshake. The checkpoint has one more byte, which an earlier version ignores.

Attacked: it broke. A `connect` that claims an inherited association has no `Up`, so a write that a waiting twin had made died with that twin, and the stream went on. Such a write now waits for the twin's turn,
even if it must not block, and a signal ends that wait with `EINTR`. `test_no_inherited_stream_goes_on_without_a_write_that_a_twin_made_before_its_turn` shows it.
A non-blocking `SCTP_SENDALL` waited for the handshake of a dead peer. It no longer does: `test_a_write_to_all_does_not_wait_for_the_handshake_of_a_dead_peer`.
Eight threads that wrote during over a hundred handshakes, and were then killed, left no stream with a hole. The two mutants of the waiver and the checkpoint were caught.
