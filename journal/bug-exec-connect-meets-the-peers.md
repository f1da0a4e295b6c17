# Under `hitless exec`, the first writes to a peer vanished if its association came by itself

Review: new, found by a tester. Status: mended.

**How it showed.** A one-to-many program listened, and also sent to its peer. The peer connected at the same moment, or the program was a twin that inherited the association.
`sendto` succeeded, the first one or two messages never arrived, and the association went on.

**Cause.** The socket was given the real association beside the one that `sendto` had begun. The gateway refused the second, and its writes failed with it.

**Fix.** The real association takes the place of the attempt, with its writes. A send to the address of an association that was peeled off had the same end; it now fails with `EADDRNOTAVAIL`, as on Linux.

**Tests.** `test_the_first_writes_reach_a_peer_that_has_just_connected_by_itself`, `test_a_twins_first_writes_go_on_with_the_inherited_stream`, and the scene `peeling_off`, which is compared with Linux.

**Cost.** Each connect of a one-to-many socket looks at every association once more. That was not measured.

Attacked: it held. A peer closed and reconnected 300 times under a program that sent steadily and was restarted 90 times, and no association had a hole.
