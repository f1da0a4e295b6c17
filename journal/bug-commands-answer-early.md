# Commands said "done" before their change was safe

Found by the outside test of the operator's work. Status: mended.

**How it showed.** The primary was cut off just before `mailbox import`, which printed "100 messages imported" and exited with 0. The operator then removed the spool, as the manual says, and none of the 100 was left.
`spool remove` printed "No application will get what it held". That machine lost power, and the application got all 100 from the other one.

**Cause.** Only `block` waited for a receipt. The mailbox commands and `hand-over` answered as soon as the loop had recorded their facts. `spool remove` only left a marker, which the gateway finds within a second.
Besides, the client called every error a refusal, even "the loop does not respond", after which the command may still run.

**Fix.** `host::ChangeSafely` is the one way in which a command changes the state. It holds the reply until `Node::IsSafe`, and otherwise says that the outcome is unknown.
A repeated command may find nothing left to do, because its first try is in the primary's memory alone. So it then waits for the gate too, through `/sync`.
`spool remove` waits until the marker is gone, no node that answers lists the spool, and `/sync` has answered. It names the other spools of the same lineage.
Two imports at once shared one buffer, and could have mixed their pieces; each now has a random number. The note of maintenance is replaced, and no longer truncated.

**Rejected.** To send listings through the gate too. An operator could then export nothing from a lone primary whose disk hangs.

**Tests.** `tests/operations/test_commands_cut_off.py`, `test_commands_and_power.py` and `test_kept_messages.py`. They kill processes and remove a disk, but drop no unsynced writes. `hand-over` is not among their commands.

**Cost.** One sync of the WAL for each request, and about a second for `spool remove`. The mailbox commands refuse to change a primary of 2.0.0.
