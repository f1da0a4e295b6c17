# Nodes whose new names sort the other way stop the pair

**Found by** the outside test of the changes to the commands (verdicts-5). Version 3.0.0 has it too. Status: mended.

**How it shows.** `a` becomes `paris`, and `b` becomes `berlin`. `hitless check` passes on both. After the second restart both stay `joining`, and all traffic stops. If the two names are exchanged instead, the former primary aborts on `ResumptionNeedsBothNotes`, and all associations are lost.

**Cause.** A machine's side follows from the order of the names, and `IsOurs` compares the places side by side. So [the fix for renamed nodes](bug-renamed-nodes-never-serve.md) holds only if the order stays.

**Fix.** Each machine notes its side beside its address in `state_dir`, once it has heard its mate. `hitless check` and the start refuse a file that gives that address the other side. So the first machine is refused while the second still serves.

To take the side from that note would make any names work, but only until a machine gets a new disk. It would then take the other side, long after the change.

**Cost.** Such names stay impossible for a running pair. A machine has no note until it has run this version.

**Tests.** `test_nodes_may_be_renamed_only_so_that_they_keep_their_sides`, and `tests/outside/verdicts/renamed_nodes_change_sides.py`, whose operator now stops when `check` refuses.
