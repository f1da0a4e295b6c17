# `hitless exec`: a close destroyed the unread messages, and an uncaught exception closed everything

**Mended.** No unread message is discarded any more, and a close takes effect only once the program has shown that it goes on.

**Found by** the outside tests of `hitless exec`, of the operator's commands and of the connectors.

**How it showed.** A Python server raised an exception. 400 of 400 SACKed messages were gone, and all associations aborted. `hitless mailbox skip` cost about 295 messages in the same way, through the error that it gave the program.
A Go successor lost 33 of 45, because its dial was refused with the error of the aborted association that it had inherited.

**Causes.**
- `close` discarded unread messages, as on Linux. So did `shutdown(SHUT_RD)`.
- Python closes every socket as it unwinds, and the sidecar carried each close out at once.
- A closed listener aborted inherited associations that the program had never accepted.
- `SO_ERROR` reported an association's end ahead of its messages, and a program takes that for the outcome of its connect.

**Fix.** Unread messages are set aside. `Closes` puts a close off until the program rests, binds, listens, connects, exits with the status 0, or has lived on for 250 ms (2 s if it computes and reads nothing).
An inherited association that was never accepted waits for another socket. `SO_ERROR` is silent on a socket that was given an ended association, until the first receive.

We considered carrying closes out at the next commit. The traceback on standard error causes a commit, so that would have been too early.

**What the first fix broke.** A message that came while a clean close was put off turned it into an abort, so that is now decided at the call.
And a tool that gave up a query, closed and failed left the late answer to its next run. So a socket that has dialled closes at once, in an exception too.

**Cost.** The peer of a busy program sees a close up to 250 ms later. A program that is killed within that time leaves the association to its successor.

**Tests.** `tests/exec_pair/test_closes.py`.

## Shutdowns, and sockets that have dialled

A `shutdown` is now put off like a close, since a Go panic under `defer conn.Close()` makes one. So is the close of a dialled socket that has opened a session which we replay.
For any other it still takes effect at once. A tool that gives up a query makes the same calls as a client that unwinds, and its next run took the late answer for its own when we had put that close off.

The outside test of this change found two faults. We had put it off for any signaling protocol, so an S1AP tool got the stale answer. And a shutdown before an exit with the status 0 was forgotten, since only a close told the exit to confirm.

With `max_deliveries`, an exit with the status 0 had counted against the oldest waiting message, as the outside test of the clients found. It now ends in good order (`test_max_deliveries.py`).
