# A close during a planned restart discarded messages that the program was never offered

Found by a fresh reading of [the relay's fix](bug-exec-two-way-relay.md), and by a tester. Status: mended.

**How it showed.** After SIGTERM a program closed a socket that it had found empty. Its peer saw a graceful end, and an acknowledged message reached neither it nor its successor.
An event loop that closes on `EPOLLRDHUP` once it has read all that there is lost 64 of 100 so.
A Diameter program lost a request in the same way when it closed a one-to-many socket on another association's answer, or shut its socket down for reading.

**Cause.** A handover keeps new messages from the program, but a close discarded them as if it had ignored them. Only a request that an answer of its own association had passed was spared.
After a shutdown for reading, an answer that was to pass a request made the sidecar discard both.

**Fix.** A close during a handover leaves every unread message to the successor, which reads them and then the end. No answer is passed to a socket that has been shut down for reading.

**Tests.** In `tests/exec_pair/test_diameter.py`: `test_a_message_that_came_in_a_handover_outlasts_the_close_of_its_socket`, `test_a_close_on_an_answer_loses_no_earlier_request_of_another_association`
and `test_a_request_that_a_handover_withholds_outlasts_a_shutdown_for_reading`. In `test_reads.py`: `*closes_once_a_hung_up_socket_is_empty`.

**Cost.** A successor may read messages that its predecessor meant to discard. It cannot answer them, since the association is ending.

Attacked: servers and clients that closed or shut down sockets at random, through 59 planned restarts, read nothing twice or out of turn, and none hung.
