# A twin under `hitless exec` met the leftovers of an earlier turn

Review: B46. Found by an outside review. Status: mended.

**How it showed.** A deposed twin's answer reached the peer at its next turn. And a twin's `connect` got the association that its predecessor had closed, and lost its message.

**Cause.** A deposed program went on reading its socket, and its `sendto` waited in a connect. Nothing told a successor of a close, or of a `Down` that it had not reached yet.

**Fix.** At a deposition unread messages are withheld, connects fail, and so do sends until the next turn. A close is in the association's checkpoint before the `Shutdown` is asked for, and the successor asks again.
A successor claims nothing for a `connect` until it has had the whole mailbox, which the answer to an empty order shows.

**Tests.** `test_a_deposed_twin_keeps_no_answer_for_its_next_turn`, `test_a_successors_connect_is_not_given_what_its_predecessor_has_closed`.

**Cost.** A round trip before a successor's first `connect`. The checkpoint has two more bytes, which an earlier version ignores. A program that itself keeps an answer until its next turn still sends it.

Attacked: a twin was deposed while its `send` waited for a receipt, and for room. It held: `test_a_send_that_waits_for_the_pair_is_answered_when_its_sidecar_is_deposed`.
