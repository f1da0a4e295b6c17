# One peer that did not read stopped all receipts of `rest`

Found by the outside test of `hitless exec` (exec-10).

**How it showed.** A server dropped what one peer had no room for, and answered another. At its death all 5,000 answered messages of that other peer were set aside.

**Cause.** No rest counted while any socket was full. That protects a program which queues for such a socket, and so does not strictly keep its contract.

**Fix.** A full socket holds up a rest only if the program has ever waited for room in it, by a poll, an epoll or a send that blocks, or has tried it within the last second. osmo-stp, which does queue, now declares `answer`.

**Rejected.** To drop the rule. A server with the usual queue of output is safe today, and would lose that queue. To go by a refused send alone: a program that drops has those too, and one that polls first has none.

**Cost.** Under `rest`, a program that queues and tries again less than once a second, with no wait for room, is taken at its word.

**Tests.** `test_a_peer_without_room_holds_up_no_receipt_if_its_messages_are_dropped`, `test_a_program_that_keeps_messages_for_a_peer_without_room_does_not_rest`.
