# One peer that does not read stops all receipts of `rest`

Found by the outside test of `hitless exec` (exec-10). **It is not mended.**

**How it shows.** A server drops what one peer has no room for, and answers another. At its death all 5,000 answered messages of that other peer are set aside. None is lost.

**Cause.** No rest counts while any socket is full. That protects a program which queues for such a socket.

**An attempt that failed.** A full socket held up a rest only if the program had ever waited for room in it, or had tried it within the last second. The test of that change (programs-1) lost a message with a relay that tried again every 1.02 s. Any other time has such a program too, and one that drops looks the same as one that waits longer. A loss is worse than a needless entry in the list, so the attempt was undone.

**What helps.** `answer` finishes each message by itself. osmo-stp, with which this showed too, now declares that.

**Tests.** `test_a_peer_without_room_holds_up_no_receipt_if_its_messages_are_dropped` is expected to fail. `test_a_program_that_keeps_messages_for_a_peer_without_room_does_not_rest` guards the other side.

**Why no design tells them apart.** One program drops the refused message, and the other keeps it and the later ones for that peer. Until the second tries again, which may be at any time, they make the same calls with the same bytes. So "in doubt" is all that can be known of either. Not to refuse the send would take unbounded room.
