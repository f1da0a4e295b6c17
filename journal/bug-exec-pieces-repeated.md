# Under `hitless exec`, a relay that reads a message in pieces forwards some twice

Review: new. Found by a tester. Status: mended.

**How it showed.** A relay with a buffer of 8 KiB was killed, or restarted, in the middle of a message of 56 KiB. Its successor began the message anew, so the peer got the first pieces twice. Nothing counts that.

**Cause.** A message counts as read only with its last byte. So the writes that its first pieces have caused are accepted ahead of the read. A `MSG_PEEK` is no read either.

**Attempts that failed.** The first let any write make a begun message count as read. It lost a message of which a program had only read a header before an unrelated write.
The second, bbe5d3f1, counted only a write to the same association, or one that began with the message's bytes. A tester showed that it lost messages and ended associations, so it was undone.
Both were reproduced with a program that has read a header, and then sends heartbeats on that association:

- It crashed, and its successor began with the next message. The heartbeat had committed the read.
- At a planned restart the half-read message counted as work, and the heartbeats as an unfinished answer. The association was shut down.

Such a program makes the same calls as a relay that rewrites its pieces.
To go on at the offset would lose nothing, but a successor that reads a header first would take the rest for a message.

**Tests.** `test_a_relay_*forwards_no_piece*` in `tests/exec_pair/test_pieces.py` are expected to fail. Two others there fail with the second attempt: `*[unrelated-write]` and `*leaves_a_begun_message*`.

Attacked: the undoing is whole. Nothing of the second attempt is left in the code, and the tests of the other fixes in bbe5d3f1 still pass.

**How it ended.** With [output commit](exec-output-commit.md) the first write or effect that follows a piece or a peek marks that message, and a successor [sets it aside](exec-set-aside.md) whole.
No piece is repeated and no message is dropped. The price is that a program which reads a header and then sends a heartbeat needs the operator to feed that message back. `tests/exec_pair/test_pieces.py` has both.
