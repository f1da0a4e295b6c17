# Under `hitless exec`, a successor's writes went to a peer's earlier association

Review: new, found by a tester. Status: mended.

**How it showed.** A peer restarted while a one-to-many echo server was being restarted. The successor's first second of answers on the new association vanished, though `sendto` succeeded.

**Cause.** The successor's socket had both associations, and an address meant the first. That one waited a second for a restart which had already come.

**Fix.** An address means the peer's latest association, unless an earlier one waits for the program's part of a replay. A connect takes the ended ones for their messages, and writes to the one that is up.
A restarted association waits for its successor only if the socket does not have that yet.

**Tests.** `test_a_successor_answers_a_peer_that_has_restarted`, `test_a_successors_writes_do_not_go_to_an_earlier_association*`.

**Cost.** A successor may see such a restart as two associations, and not as `SCTP_RESTART`.
