# Tests that changed with the redesigns

Later changes were not part of this review: `TwoWalsInOneFolderAreRefusedAndLeftAlone`, `LeftoversAreLimited` and `FileIsCutDownOnceTheDiskHasRoom`, and the outside checker's rules for messages that are set aside.

The redesigns of the disks, `hitless exec`, the libraries, the spools, overload and health changed, reversed or removed many tests.
A model that wrote none of that code compared the tests with those of d15bcc54, and asked of each change whether it is as strict, or whether the new design demands it.
It ran only the deterministic tests that it restored; the rest it read. Of the tests of spools, `tests/host` and the Python batches it read only the names or the changed assertions. It planted no mutants.

No file of `reference-peer/` and no earlier file of `workloads/` has changed.

## Looser, and not restored

| test | what changed | verdict |
| --- | --- | --- |
| `operations/nats`, `operations/firewalls` (new) | `expect_to_survive` no longer waits for "protected", and forces the switchover, on every network. | Only a peer that accepts just the dialled address needs that, and there it hides a miss. No test on real networks now shows that a pair behind a NAT or a firewall says "protected". |
| simulator, `walls` and `verdicts` (new) | The wall that passes only the dialled address is gone. `verdicts` does not time the cut of a whole network, does not demand protection within 5 s after a disk's fault, and asks for a trial as an operator would. | Each leaves out a case that the product misses, and none has an expected failure. |
| simulator, `storms` (new) | No stall is timed. After failures, a packet's cost fell from 200–500 to 80–160 µs. | It shows that associations and the standby are kept, and nothing about how long a peer hears no data. The heavier load has no test. |
| `exec_pair/commits` (new) | Two tests skip if the log has `doubtful_commits`, and blame the host. | A sidecar that commits too early logs the same, so the fault that they look for can end as a skip. |
| `LoweredLimit.SuccessorThatHoldsAFifthTooMuch*` | It was an expected failure. The test itself now passes `limits_may_have_fallen` to the successor. | It tests the engine's half of the fix. Nothing tests that a node sends `overdrawn` or derives the flag. |
| `Pressure.*` (13 gone), `Pair.StandbyWhoseLogAdvances*` | A slow link no longer costs the standby after 2 s. | Demanded where the load is too high. But a link that has slowed under an ordinary load can now delay messages without bound, and `slowed-link` is still listed as mended though it has not been run since. |
| `Pressure.LargeCommits*`, `RequestsWaitAndPeersDoNot*` | The peers' rate fell from two thirds of the link to a sixth. | Follows from the requests' fixed share. Peers that the link could carry may now be slowed. |
| `Spools.InexactOneHasItsLastCheckpoint*` | An expected failure now asserts the repeat. | Its proof [was refuted](limits-challenged.md), so it pins an open bug as right. |
| `*IsNotSaidToHavePassed*` (2), `test_drain_tries_the_route_again*` | Expected failures that demanded "unprotected" now accept "protected", with nothing to test or with an age. | [Refuted](limits-challenged.md) as limits too. The wrong answers stay, with no failing test. |
| `test_pieces.py`, the unrelated write | The message reached the successor unaided, and now needs `aside feed`. | The price of repeating no piece. Nothing is lost. |
| `test_a_late_stall*` | Parts come every 2 ms, not 250, and the stall lasts 2 s, not 6. | An answer with slow parts is now reported, where its association was ended. |
| `Probes.LightLoss*` | The flaw must clear in 4 s, not 2. | A raised limit, on the safe side. |
| `upgrade-spool` | It upgrades the old node before the spools are read. | Allowed by the design, but the scenario fails and has no expected failure. |
| `Leftover.IsInspectedThoughNothingIsOnOffer` | Removed. | The shelf's request for an inspection is tested, but not that a node heeds it. |

## Looser, and restored

| test | what changed | now |
| --- | --- | --- |
| simulator, `verdicts` | Cut from 150 seeds to 40, since about one in 1,000 fails. | 150, which pass. |
| simulator, `storms` | Cut from 60 seeds to 30. | 60, which pass, as did 240 more. |
| simulator, "a starved primary keeps its role" | The primary's own `starved` event excused it. | Only an earlier one does. |
| `ListeningConfig` | Turned off MTU probes for the scripts, and with them for the association fuzzer, the lossy network and `reassurance_test.cc`. | They are off for the scripts alone. |
| `LossyPort.KnownBugIsNeverConvictedLate` | Removed, though 10 verdicts of 1,000 are late. | Back. |
| `WalOnDisk.KnownBugSpoolThatFills*` | Removed, though a lone primary with a full disk still attaches nobody. | Back as `KnownBugLonePrimaryWithAFullDisk*`. |
| `ReassemblyMemory.KnownBugQuietPeer*` | Made to pass by a reader that is slow instead of stopped. | The earlier case is back beside the new one, and still fails. |

## As strict, or demanded

| test | what changed | verdict |
| --- | --- | --- |
| give-up, stand-in and revocation; c223497 | Gone with their code. With two bad disks no SACK may come, and both nodes restart before a shared WAL is resumed. | Demanded. The simulator has lost its excuses for bad disks. |
| three rejections in `tests/sctp` | They first prove the standby's path. | Demanded. `Nat.RejectionOfAPathThatHasNeverWorked*` has the other case. |
| `Rogue*.KnownBugForcesNoSwitchover*` (2) | Removed. | The rule forbids only repeated switchovers, which are tested. |
| `OwnerThatLivesOn.*`, `PausedOwner.*` | Expected failures now assert the flag and `kStateLost`. | Acceptable: the second history is a limit that stands, and the first repeat is flagged. |
| `sim.known_bug_put_back_hides_a_checkpoint` | Removed when its seed passed by chance. | `Spools.ForkedHistories*` tests the later fix. |
| Python batches, releases of spools, `tests/exec/relays.py` | Rewritten for the new rules. | Stricter: they demand exact outcomes, and no loss. |
| the drill's application | It waits when it has no room at all. | Its schedule and the judge's limits are unchanged. The wait is counted as the gateway's, as a refusal was. |
| the judge, the simulator | A standby that is dropped with no fault fails the run. | Stricter. |
| `RUN_SERIAL` | Replaced by counts of cores. | No limit has changed, so the tests face more noise. |
