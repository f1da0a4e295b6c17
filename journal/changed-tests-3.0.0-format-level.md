# Tests that changed with the format level, and with the end of pairing before 2.0.1

| test | what it demanded | what it demands now, and why that is as strict |
| --- | --- | --- |
| `node/version_one_test.cc`, all five cases | A pair with a mate of 1.0.0 keeps its commit rule. One case was a known bug. | Deleted. Such a mate is refused, which `MateThatIsTooOld` demands. |
| `node/two_disks_test.cc`, `MateThatIsTooOld` | A mate before d15bcc54 is refused, with that name in the reason. | The same of 1.0.0 and of 2.0.0, in either role, with 2.0.1 in the reason. |
| `node/table_test.cc`, three cases with `b_is_old` | No table is begun beside 1.0.0, and a table keeps 1.0.0 out. | Deleted. 1.0.0 is kept out with or without a table. |
| `hitless-drill --upgrade-from` | A whole upgrade under load, and then a whole way back. | Half an upgrade in which the new build leads, the way back, and a whole upgrade. Each build still follows the other and leads it. The way back after a whole upgrade is no longer promised, and `Upgrade.KeepsTheEarlierVersionOutOnceItIsComplete` demands the refusal. |
| The nine `sim.known_bug_*` tests that pin a seed | The seed shows its bug. | The same seed shows the same bug, with `--mid-upgrade`. The fact that raises the level would otherwise redraw it. |
| `mailbox/spool_release_test.cc`, `LibraryOfVersion1`, and `workers_test.cc`, `OneWithTheReleasedLibrary…` | A library of 1.0.0 is told of a spool once, and works beside a new one. | Deleted. `Refusals.LibraryBefore201…` and `LibraryThatStatesNoRevision…` demand that it is refused, with the cause. |
| `mailbox/refusal_test.cc`, two cases of `Vouchers` | Their hand-made workers passed for 1.0.0, which was never asked to yield. | Those workers now yield. The assertions are the same. |
| `mailbox/retained_test.cc`, `TheBlocksCountForNothingInAnAsideQueue` | A primary of 2.0.0 would not count the copies as set aside. | Deleted with that version. |
| `host/block_backups_test.cc` | A backup of the blocks counts only if no primary of 1.0.0 can have followed it. | Deleted with that rule. The tests of backups in `tests/operations` are unchanged. |
| `operations/test_unsigned_blocks.py` | An unsigned list is not believed, and the pair switches over so that a standby of 2.0.0 applies its own. | Only the first half. Every mate now signs. |
| `operations/test_idle_spares.py` | `fleet roll` takes the idle spare last, and its last command does not name one in maintenance. | It takes it first, and no command names one in maintenance. |
| `operations/test_upgrades.py`, the block of an earlier standby | It took one machine of an upgraded pair back. | It upgrades one machine of an earlier pair. The block must take effect as before. |
| `promises`, `upgrade` and `upgrade-spool` | They went back after a whole upgrade. | The first goes back half-way, with as many faults. The second keeps a machine in maintenance, which leaves the way back open. |
| `node/compatibility_test.cc` | It pinned the link's types 9 and 10, and the Hello of 1.0.0. | Those types are gone. It pins the Hello of 2.0.1, in both directions. |
| `sctp/peers_test.cc`, `OneThatVersion1NoLongerLists…` | What a primary of 1.0.0 does not list counts as lifted. | Deleted with that rule. |
| `host/block_note_test.cc`, `CountsOnlyUntilVersionOne…` | A note is emptied if 1.0.0 has run since, and then takes nothing from an old WAL. | 2.0.1 does the first. The second is demanded of the note that it leaves. |
| `sctp/path_mtu_test.cc`, `FragmentsStayAsTheyAreBeside…` | No smaller fragments are recorded beside 1.0.0. | Deleted with that switch. |
| `node/moving_log_test.cc`, `HangsUpFirstBesideAPrimaryThatKnowsNothingOfMoves` | Beside a primary of 2.0.0 the standby hangs up before it moves. | Deleted. Every primary now knows moves, which the other cases demand. |
| `operations/test_upgrades.py`, the first case | Its application had this version's library. | It has the last release's. |
| `mutants/node.toml` | One pattern named a deleted condition. | It plants the same bug. |
| `exec_pair/test_archive.py`, the case with an earlier release | It took one machine of an upgraded pair back. | It begins a pair with one machine of each release. The rest is the same. |
