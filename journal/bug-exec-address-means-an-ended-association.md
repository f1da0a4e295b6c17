# Under `hitless exec`, a successor's writes went to a peer's earlier association

Review: new, found by a tester. Status: mended.

**How it showed.** A peer restarted while a one-to-many echo server was being restarted. The successor's first second of answers on the new association vanished, though `sendto` succeeded.

Another successor, which connected, was given a peer's ended association for its messages. It read nothing for 10 s, and the one that was up was then aborted.

**Cause.** The successor's socket had both associations, and an address meant the first. That one waited a second for a restart which had already come. In the second case the messages waited for the latest association to be taken up, which waited for them.

**Fix.** An address means the peer's latest association, unless an earlier one waits for the program's part of a replay. A connect takes the ended ones for their messages, and writes to the one that is up.
A restarted association waits for its successor only if the socket does not have that yet.
A one-to-one socket gets the ended one first. Meanwhile the latest holds up no data and is not aborted, and after a restart it follows on the same socket.

**Tests.** `test_a_successor_answers_a_peer_that_has_restarted`, `test_a_successors_writes_do_not_go_to_an_earlier_association*`, `test_a_successor_that_connects_*`.

**Cost.** What a successor writes on a one-to-one socket before it is shown the end or the restart fails with the earlier association.

Attacked: it broke three ways, which are mended. A peer's new ASP Up was answered into the replay of its earlier association, so a one-to-many socket is now shown a peer's associations one after another.
With two ended links only one successor was held back. And after two restarts the association between them was passed over. `test_a_peers_new_opening*` and `test_two_links*` show the first two.
Attacked again: that had left out a socket that connects, and passed a write by id on to the next association. Both are mended: `test_an_answer_by_id*`.
And again: the id that a `connect` returned was then dead at once after a restart, so `sctp_peeloff` failed. The next association now takes over that id: `test_a_successor_can_peel_off*`.
That held with up to three restarts in a row, on sockets that listen or connect, with and without a peel-off.
