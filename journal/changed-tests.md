# Tests that changed with the redesigns

A changed fault test must be as strict as the old one, and somebody who did not write the change must check that. There have been four such reviews, and one of the rig alone.

## The fourth review: c1eee994 to e464dec4

A model that wrote none of these changes read them. It ran nothing, and traced no seed.

| test | what changed | verdict |
| --- | --- | --- |
| simulator, a spool's table (97fe4014) | A reader that was not told `exact` may find a deleted key that a written-off commit had put. | The check was wrong. It held such a spool to be exact, though `TableChanged` already allowed deleted entries there. The excuse is a little too wide: it does not ask whose commit that was. |
| simulator, an arbiter that forgets (629b0b38) | An end is also judged by the record of its time. A release is forgotten once both WALs and the arbiter are put back. | The checks were wrong. Both excuses need several faults, and no log is left that has such a release. |
| `test_unanswered.py`, `BalanceTest.*`, `TurnsTest.*` | Rewritten, since they asserted shortcuts that lost messages. | Stricter about loss. **Looser** about how many answered messages are set aside once one was ignored: only M3UA keeps a tight bound. The guide says so. |
| `LateNode.*`, `Window.InputThatWaits*` | Input waits 150 ms, not 50. | The assertions stand, but the workload follows the new rule: a steady wait of 50 ms for the processor no longer narrows a window. |
| the rig's verdicts | A stall beyond capacity no longer counts against P6 or P72. | **Looser** in the table of promises. The scenario still fails by it, and a starved association is a new finding. |
| `exec_bench` | `away` times a succession by the successor's log, not by the peers' gap. A message that is set aside twice counts once. | No verdict depends on these, but the figures cannot be compared with earlier ones. |
| the rig's other changes, the judge, `threads` | More findings, a second drill, and errors planted in the order of time. | As strict, or stricter. |
| a fleet on separate machines | It no longer has the crowded machine's settings. | As strict, or stricter. |
| the `node` suite, mutants, test doubles | It runs in eight parts, and the others follow the code. | As strict. |

## The outside rig: 255e389b and later

A model that wrote neither the gateway nor these changes read them.

| test | what changed | verdict |
| --- | --- | --- |
| the rig's order of notices (255e389b) | All sends were entered before any notice. | **Looser, and restored.** A notice that an earlier owner commits for a later owner's send shows two owners at once. That is a finding again, but in `relays`, where any worker may get it. |
| `lone-power` (255e389b) | It awaits "resumption from the WAL", not "Now primary". | Stricter: only a resumption logs that, and a wait in vain fails the run. |
| `relays` (1804dcbd) | It follows a renamed call, and no longer avoids a null pointer. | As strict. If an empty list consumed everything, the checker would find the losses. |
| the list of promises (0713963b) | Six were added. | As strict. |
| the rig's repeats from a spool (ccde4681) | What a process has read and not released may come to it again. | The test was wrong, since the guide has always said so. It is as strict for the rest: the repeat needs a new `Spooled`, the flag and the same name, and a release that only timed out counts as made. |
| the fleet tests' etcd (c1eee994) | It keeps its data in memory, after it had once given no answer for half a second. | As strict: no assertion or timer changed, and a slow arbiter was never their subject. Neither file restarts etcd or gives it a fault. `LateArbiter.*` and the drill `arbiter-faults` have such an outage on purpose. |

The same model then made these changes, which only add findings. The judge no longer lets a stopped reader, a peer's fault or a remote application's excuse a dropped standby.
Nor does the rig let a flood, a hostile peer or an intruder. It also finds a needless change of roles, a starved association, and a `hang` that names no thread.

Two more of its changes excuse something. In the new `spool-relays`, a relayed send may come back to two workers after `Lost`. Another model checked that, and had it limited to once a send.
`long-stop` could not pass with the WAL always on: disks of 20 MB/s are rightly a flaw, and take 15 of the 20 s that the script allowed for building its backlog. Those flaws are now `standing_flaws`, and that wait adds the disks' time.

## The third review: since 8a109ad1

A model that wrote none of the code read every change to an existing test, check, rig or mutant. That was up to b74d8b9d. It built and ran nothing.
The lean peers, `reference-peer/` and the workloads have not changed, and no seed was dropped.

### Looser

| test | what changed | verdict |
| --- | --- | --- |
| `ReassemblyMemory.KnownBugQuietPeer*` | It demanded a place among the first 1,000 of 5,000. `BehindAFlood.*` demands the first place, but allows 4,096 if the application is attached and reads nothing. | A raised limit for the stopped reader, which was the old test's case. The threat model states that wait. |
| simulator, `verdicts` | It asks for the operator's trials after every fault, and does not wait out the 123 s of `way-in`. | Only `BehindAWall.*WithinTheStatedAge` shows that the pair finds such a filter unasked. In return the exclusion of inbound cuts is gone. |
| `BehindAWall.MachinesNeedNotReachEachOtherIf*` | The mates are cut apart after 3 s, not at once. A new test demands "protected" if they never reached each other. | The earlier history now has the opposite verdict. That is sound only because the loan of the address tests the port. |
| `test_runtimes.py` (new) | After a failure, Erlang may have one batch of up to 96 answered messages set aside, where none was allowed. | A raised limit in place of a fix, which the manual now states. Each must still be answered once. Java's limit of none has been restored. |
| the rig's `caught_up` | It leaves out what is set aside. The checker allows 256 for each death, or 17,408 if the program answers late. | The old wait allowed about 65 in all, by accident. A planned restart now allows none. |
| the rig's order of notices | All sends are entered before any notice, for relays. | In every scenario, a notice that precedes its send is no longer a finding. Its id and hash must still match. |
| `Workers.OneThatNeverConsumesANotice*` | A worker that had greeted an `Up` held up a change of shares until it received again. Now it does until it commits. | The old test demanded the repeat. The price is a wait without bound, which the changelog must name. |

### As strict, or stricter

| test | what changed | verdict |
| --- | --- | --- |
| the judge, and the rig's checker | A deposed worker of the last generation counts only its confirmed or inherited commits. | The rule of every earlier generation. A committed repeat is still found, and a test shows it. |
| the drill's `Host.run` | Commands get the drill's priority, after a starved one had failed a drill. | A change of timing, but it makes the faults come as scheduled. No limit has changed. |
| the drill's application | It keeps more queues, and a worker rests less between commits. | It offers more. Compare builds only under the same application. |
| `ForgetfulDisks` | The arbiter is away for the 30 ms that the disks forget. | The set-up still asserts that they forgot unseen. `VerdictOnDisk.PairAtRest*` tests the new mark. |
| `VerdictOnDisk.ThatIsOptional*` | A slow optional disk must now be a flaw. | Stricter. |
| `Vouchers.OfALaterGeneration*`, `Workers.CommitThatNamesAnothers*`, `test_wal_that_the_record_names*` | Their set-ups follow new rules. | The assertions stand, and each former history has a new test. |
| `Releases.AreForgottenOnly*` | `Forgetting.*` replaces it. | It has the same bound on memory, and also says what must be kept. |
| the rig's `lone-power` | It awaits other words of the same log line, since the former ones never matched. | Stricter. |
| `sctp.sharded` (new), `threads` | The first leaves out three cases, which still run with one shard. The second instruments more, and runs three shards. | No case was lost. |
| nine pinned seeds; `test_known_bugs.py` | Each seed begins a range and has a `--reach`. Open bugs are run, and must fail in their own way. | Stricter. |
| `black-hole-linux`, `*narrows_under_them[linux]`, the router that takes 7 s | They were disabled, and now run unchanged. | Stricter. |

## The second review: since b1e299d2

Another model that wrote none of the code read every change to an existing test, check, rig or mutant, and four earlier ones that the first review had missed.
It ran the simulator's tests and those that it restored. It did not run the outside rig, and planted no mutants. No file of `reference-peer/` or `workloads/` has changed.

### Looser, and not restored

| test | what changed | verdict |
| --- | --- | --- |
| `choked-link` | It passed, and is now an expected failure. | It had met its 3 s only by dropping the standby, which load must not cost. The known issues list it. |
| `Pair.LargeBatchThatMoves*` | The standby is awaited for 1 s, not 0.55. | A raised limit, beyond the 0.7 s of a carrier's peer. It now rests on the signs of life, which this test does not have. |
| `resume.toml`; the rig's `resume`, `lone-power`, `block`, `moved-arbiter`; four of `TwoDisks` | A lone primary is killed where it lost power, or its power cut excuses a restart. | The price of [exact resumption](resumption.md): such a boot now drops calls. A loss is still a finding. |
| `Stopping.*` (5), `BesideVersionOne.ThePrimarysWal*`, `upgrade-resume` | The mate must return too, or have been dropped first. The last also has 90 s to recover, not 15. | The same price. In the middle of a roll, a crash of both processes now ends the associations. |
| the rig's checker of set-aside messages | A message that is set aside counts as accounted for. | It finds one that is invented, damaged or listed twice. It has no bound, so a sidecar that set everything aside would pass. `test_ledger.py` has the bound. |
| `test_ledger.py`, `mapping-kill` (new) | It allows 200 listed messages a kill, where the others allow 3. | Those were repeated before. No other way is tried with the sidecar killed too. |
| `test_a_fast_peer_sees_no_hole*[m3ua]`, `test_a_planned_restart_loses_no_request*` | Expected failures now accept a request that is set aside. | As the design demands. But the peer still sees the hole, and the answer needs an operator. |
| `test_a_handover_gives_all_up_to_the_last_answer*` | Requests that were read once may now come again with the T flag, or be set aside. | The price of stream order, for a program that is no relay. |
| `test_a_spool_is_set_aside*`, `test_all_that_was_unread*` | Their programs have `--one-way`. | They no longer run the default mode, which would also set aside what was finished. |
| simulator, `verdicts` | Behind a peer that takes one address, no cut is inbound only, and the port of the dialled machine is never harmed. | Each leaves out a case that the product misses, with no expected failure. Five other exclusions are gone. |
| simulator, `rollback` | The arbiter is put back only while the lineage lasts and both gateways are down. | New ground, but it leaves out R116's rest. |
| the rig's slow and full disks | A slow one turns direct writes off. A full one no longer fails a WAL with a small backlog. | The first does not run the default way of writing. Scenarios with the second may no longer reach a failed WAL. |
| `test_each_answer_is_read_once*` | Removed with the passing of answers. | A checkpoint of 1.0.0 can still name answers that were read early, and that now has no test. |
| `test_a_daemon_that_fails_before_its_first_call*` | It demanded an exit, and now demands only that a twin takes over. | The exit ended programs that were merely slow. Without a twin, a supervisor no longer hears of the failure. |
| `Probes.AreStatelessOnlyUntil*` | Removed. | Stateless probes now go on until a peer has carried data. |
| the rig's `export` | It waits for protection between the switchovers and the crash. | Its own poll was at fault, but the history is no longer tested straight after a switchover. |

### Looser, and restored

| test | what changed | now |
| --- | --- | --- |
| simulator, a WAL that was put back | One that fell short of the record's mark had to be noticed. Any that won a comparison was now excused, in every class. | It is excused only if it reaches the mark. |
| `OldWal.ThatWasResumed*`, `OldWal.HasWhatItForgot*` | Removed, though their rules still hold after a comparison. | Back as `ForgetfulDisks.*`. |
| `Probing.*` (6) | A new file of the same name replaced theirs, unnoticed. | Back in `probing_test.cc`. |
| `AfterTheQuietTime.*` | Removed with the rule on duplicates, though one passed and demanded that no send is dropped silently. | The rule is back, with `AfterProbation.*`. |
| `SendBehindABacklog.*OnlyOneDiskWorks*` | Reversed, so that it pinned a notice that could be wrong. | The rule and the test are back. |
| `OldWal.MakesNoExactSpool` | Its kill had come to keep the note, which gives the WAL away. | The machine boots. |
| `test_ledger.py`, `output` | Moved to standard error. | Standard output has a case again, as an effect. |
| `TwoWalsInOneFolderAreRefusedAndLeftAlone` | Its second WAL became one of this version, rightly. It had never checked that they are left alone. | It does. |

### As strict, or demanded

| test | what changed | verdict |
| --- | --- | --- |
| `LeftoversAreLimited`, `FileIsCutDown*` | They count each leftover's cursor too. | Still exact. |
| `Stopping.*DiskTakesNothing*`, `PlainWorker.*` | They had demanded the loss and the repeat. | Stricter. The simulator's excuse is gone. |
| simulator, a notice in a spool's checkpoint | It settles a send even if the writer lives. | Right: the application was given a checkpoint that has consumed the notice. |
| simulator, the note of a process that is struck in mid-turn | It is held back with that turn's later effects. | Right: neither the note nor the output behind it has happened. |
| simulator, both machines boot | They get 4 s more to resume. | The quiet time has moved before the resumption. A crash still gets 3 s. |
| `WalThatWasPutBack.*`, `ProvisionalSpool.*`, the quiet time, and their mutants and model runs | Gone with their code. | Such a WAL is no longer resumed. `notes.pml` and `AfterARollback.*` take their place. |
| `Probing.*` | They run two real nodes. Two demand the flaw and not the giving way, one in 250 ms and not 200. | A third still demands the giving way in 110 ms. |
| `HeldDownStandby.*`, `operations/nats`, `operations/firewalls` | Shorter limits, and no `--force`. | Stricter. |
| `Refusals.KnownBugOnePeerHolds*` | It asserts the wider limit. | Its proof holds, given that the reserve of 1.0.0 must keep working. |
| `Spools.DamageToAnEarlierCopy*` | Both copies are damaged. | One alone is now mended, which another test shows. |
| `NoPacketIsLostToABriefLapse*` | A clock that stands still judges the lapse. | The same packets must arrive. |
| `RealUsrsctp.StarvedPeerKeeps*` (new) | Its peer got longer timers after it had failed by chance. | They are those of the run that it imitates. The abort was the peer's own. |
| `Sharing.InitOvertakes*`, `WalOfAnEarlierPrimary.*`, `BalanceTest.*`, `tests/aside` | Rewritten for new rules. | They demand exact outcomes. The file's cases have moved to `test_mailbox.py`. |
| `middleboxes*.toml` (new) | The switchover moved from 1 s to 5 s after failures. | That is the time which a sound pair has. |
| the rig: excuses, reigns and ids | A pair cannot earn its own excuse, and no read may die in memory. A reign ends at a takeover that only the log shows. No id looks like an M3UA error. | The first two are stricter, and the others mend the oracle. |
| the drill's application and judge | It reads and queues in proportion. The judge says more. | The schedule and the limits are unchanged, but figures of overload are not comparable with earlier ones. |

## The first review: since d15bcc54

The redesigns of the disks, `hitless exec`, the libraries, the spools, overload and health changed, reversed or removed many tests.
A model that wrote none of that code compared the tests with those of d15bcc54, and asked of each change whether it is as strict, or whether the new design demands it.
It ran only the deterministic tests that it restored; the rest it read. Of the tests of spools, `tests/host` and the Python batches it read only the names or the changed assertions. It planted no mutants.

No file of `reference-peer/` and no earlier file of `workloads/` has changed.

### Looser, and not restored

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

### Looser, and restored

| test | what changed | now |
| --- | --- | --- |
| simulator, `verdicts` | Cut from 150 seeds to 40, since about one in 1,000 fails. | 150, which pass. |
| simulator, `storms` | Cut from 60 seeds to 30. | 60, which pass, as did 240 more. |
| simulator, "a starved primary keeps its role" | The primary's own `starved` event excused it. | Only an earlier one does. |
| `ListeningConfig` | Turned off MTU probes for the scripts, and with them for the association fuzzer, the lossy network and `reassurance_test.cc`. | They are off for the scripts alone. |
| `LossyPort.KnownBugIsNeverConvictedLate` | Removed, though 10 verdicts of 1,000 are late. | Back. |
| `WalOnDisk.KnownBugSpoolThatFills*` | Removed, though a lone primary with a full disk still attaches nobody. | Back as `KnownBugLonePrimaryWithAFullDisk*`. |
| `ReassemblyMemory.KnownBugQuietPeer*` | Made to pass by a reader that is slow instead of stopped. | The earlier case is back beside the new one, and still fails. |

### As strict, or demanded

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
