# Nodes whose new names sort the other way stop the pair

**Found by** the outside test of the changes to the commands (verdicts-5). Version 3.0.0 has it too. Status: open.

**How it shows.** `a` becomes `paris`, and `b` becomes `berlin`. `hitless check` passes on both. After the second restart both stay `joining`, and all traffic stops. If the two names are exchanged instead, the former primary aborts on `ResumptionNeedsBothNotes`, and all associations are lost.

**Cause.** A machine's side follows from the order of the names, and `IsOurs` compares the places side by side. So [the fix for renamed nodes](bug-renamed-nodes-never-serve.md) holds only if the order stays.

**What a fix needs.** To accept crossed places is not enough, since the record and the disks then mean the other machine. The side could come from the record's addresses. Or `check` and the first restart could refuse the change while the mate still serves.

**Test,** expected to fail: `tests/outside/verdicts/renamed_nodes_change_sides.py`. Its argument `swap` exchanges the names.
