# Accepted sends vanished when no program read their notices

Found by the outside test of the connectors (connectors-3, connectors-4).

**How it showed.** A peer that was behind aborted during a restart, and 528 of 600 accepted sends neither arrived, came back nor were listed. So it went when a tool's next run aborted an association that it had no use for.

**Cause.** A failed send became a notice for its socket, and was consumed if there was no socket or no subscription. Only a counter showed it.

**Fix.** `Outflow::FailWrite` is the one door. It sets the send aside as `unsent` unless a socket that has subscribed gets the notice. That notice stands for the send until it is read, so a close or the program's end sets it aside too. So are the writes for which the last commit finds no room.
The item has the gateway's name for the send, so a notice that comes again, or a spool that has it too, adds no second one.

**Rejected.** To shut an unclaimed association down in place of the abort. Its peer could go on sending to nobody for as long as it is behind.

**Cost.** A program that does not subscribe, as most do not, now has messages set aside whenever a peer dies with some on their way. Heartbeats are left out, or every such death would raise the alert.

**Tests.** `tests/exec_pair/test_failed_sends.py`.
