# Tests that changed between 2.0.0 and 2.0.1

This covers each test, checker, fixture and mutant that was changed or removed from c1eee994 to fe562076: `git diff --diff-filter=MD c1eee994 fe562076 -- tests drill`.
The second reading was independent of the changes. It built nothing and ran no test, so the remedies below are untried. No file was removed. Files that only gained cases are left out.

| Test | What changed | Verdict, and why | Check |
| --- | --- | --- | --- |
| `sim/site/gateway.cc`, `wal_given_up` (5b69c34e) | With `wal.optional`, that event sets `may_do_without_wal`. | **Looser, and not justified as written.** The product's own word ends the checks of removals and second copies for the rest of the run, even if it [blames a sound disk](bug-pause-blamed-on-the-disk.md). It was taken back, and a narrower one has replaced it: see below. | a second reading |
| `sim/check/ledger`, `OnLost` (f921df84) | After `Lost`, none of that process's never-sent letters precedes another. | **Looser, and not justified.** It covers sends that were not relayed, and excuses letters written before `Lost`. The next row covers its stated case, and it names no seed. It was taken back (c4e54dbb). | a second reading |
| `sim/check/ledger.h`, `WriteRelayed` (76fcaa9e) | Relayed sends are ordered within each lineage. | Looser only across lineages, where [the old check was wrong](bug-relayed-send-seems-to-overtake.md). A never-sent letter that arrives still fails. | a second reading |
| `sim/site/copies.cc`, `SurveySegment` (f35d0d01) | What is intact behind damage counts as held. The product's `Salvage` finds it. | Stricter: all of that used to count as destroyed. It is not independent, so what `Salvage` or `NextBehindFlaw` overlooks is still excused. | a second reading |
| `sim/site`, the rest, and `sim/world/spool_folder.h` | Each removal of a spool is checked. Broadcasts obey the cuts (a5c9ff52). A full disk reports its size. | Stricter. | a second reading |
| `pair/arbiter_faults_test.cc`, `AndGoesAgainAfterATakeoverThere*` (c45268fc) | A lone primary of a new lineage is allowed, if the other machine is no primary. | Stricter about two primaries, since it looks in every millisecond. The old one wrongly took any lone primary for a second. It now accepts the end of the lineage. | a second reading |
| `sctp/peers_test.cc`, `BlockOfOneAssociation*HoldsAtItsOtherAddress` | It wants the association ended within 2 s, not its INIT refused. | **Looser, with cause:** a listed address [proves nothing](bug-block-hits-a-bystander.md). It hid a regression, and a new case demands the ABORT again for confirmed addresses. A block that found no live association still lets the peer in until it confirms the address. | the outside test of the operator's tools; a second reading |
| `client/test_spool.py`, `received` | The spool comes from a missing note, not from a damaged segment. | As strict. The old fixture has a test of its own, which also demands the report of damage and the kept file. | a second reading |
| `stored/test_stored.py` | Two tests run only on the archives before 2.0.0. | As strict: every former case runs. The new archive of 2.0.0 is spooled, but never resumed or put back as a backup. | a second reading |
| `disks/sweep.py`, `may_lose` | The file is new. Its bound was two blocks when it was first committed. | One block was wrong, since a sector can lie across two. **Wider than its reason:** it allows any 24 messages for every sector. Remedy: allow only those of the blocks that the sector touches. | a second reading |
| `promises/run.py`, `app.cc` (fe746761) | A loss is excused only next to `destroys`. A run with a double fault waits for 62 s of quiet. A spool's table is not logged as a message. | Stricter about losses. The wait hides none, and stalls after a double fault were excused already. `faults[i - 1 : i + 2]` misses the first fault itself, which can only raise a false alarm. | a second reading |
| `drill/judge`, `returned` (4aa3bb68) | A notice after a loss of state lists its send without a commit. | Looser, rightly: the guide of 2.0.0 says that these need no commit. A test covers both edges. As before, an uncommitted "never sent" is not compared with what arrived. | a second reading |
| `drill/judge`, needless drops (b26a17a7) | Only a fault on the pair excuses a dropped standby. | Stricter. | a second reading |
| `drill`, `schedule.py` (50167523) | The manifest counts sends by association, not by rank. | As strict. The old counts were misplaced, and the schedule is the same. | a second reading |
| `exec_pair/test_under_load.py` | The program's log may have a gap after a kill. Each unanswered request must be set aside. | Looser about the log, whose held lines died with the sidecar in the manual of 2.0.0 too. Stricter about messages. | a second reading |
| `exec_pair/test_reads.py`, a failed replay, and its mutant | The backlog is set aside, not read. | As strict, for behaviour that changed. [Its entry](bug-exec-failed-replay.md) still names the old test. | a second reading |
| `exec_pair/test_last_copy.py`, `test_mailbox.py`, `test_spools.py` | `feed` names the association. The spool of retained reads may remain. One test waits for the role. | As strict about messages. The old commands no longer work, and the changelog has the step. | a second reading |
| `exec_pair/aside.py` (0ecc7581) | An export is tried again after "is not the primary". | Slightly looser: a change of roles that nobody asked for no longer fails there. The result is judged as before. | a second reading |
| `exec_pair/test_unanswered.py`, `test_requests.py`, `host/settings_test.cc` | They also count retained reads, demand one outcome of two, and compare the mate's digests. | Stricter. | a second reading |
| `mailbox/site.cc`, `relays.h`, `Counter` | `Take` joins the batch that begins with the next `Resumed`. | As strict about events and their order. Its users no longer see that boundary. | a second reading |
| `mailbox/aside_test.cc`, `spool_test.cc`, `workers_test.cc` | A flush comes before a kill, and the end of a spool is read before its release. `Connect` replaces `Listen`. | The assertions are the same, but each now takes a step that it did not need before. `Listen` has a new case of its own. | a second reading |
| `sctp/support/gateway.cc`, `sctp/speed`, `exec_sidecar/reads_test.cc`, `fuzz/small_pair`, `node/probed_pair.h`, `mailbox/support`, `host/wal_test.cc` | They follow interfaces, or gain hooks that are off by default. | As strict. | a second reading |
| `node/CMakeLists.txt`, `mutants/plant.py` | The suite runs in eight parts. A mutant's tests run four at a time. | The same cases run. A real-time test that fails from that load would pass for a catch. | a second reading |
| Mutants in `libraries.toml`, `relays.toml`, `wal_files.toml`, `exec_sidecar.toml` | Six follow their lines. `exec-discards-with-a-dead-process` went with its line, and `exec-discards-at-a-close` replaces it. | As strict. Each of the 377 mutants matches its file once. None was planted for this check. | a second reading; a search of the sources |
| `operations/test_stale_primary.py` | Its fixture also cuts off the mate's broadcasts. | No assertion changed. A primary that hears them now stops before it could dial, so the test no longer reached its case. As strict. | a third reading |
| `operations/test_firewalls.py`, `test_nats.py` | Their sites' folders are in memory. | No assertion or time changed. One run failed when a sync of the disk that all tests share took 115 ms, and the pair rightly said `primary-disk`. As strict. | a second reading |
| `exec_pair/test_links.py`, one case of `test_addresses.py`, two of `test_reads.py` | Unbound links to one peer must be opened anew, and their unread messages set aside. The two bind their ports. | Stricter about swaps, with no expected failure. Only bound links must still be kept. **Weaker** about calls: five histories that kept their links must now lose them. The manual says so, but the known issues do not. | a second reading |
| `exec_pair/test_known_bugs_of_ends.py`, a send that outlasts the sidecar | It is in `test_killed_sidecar.py`, and learns of the send from the log. | It no longer demands a send of which nobody outside can know ([why](bug-exec-killed-sidecar-leaves-things.md)). **Weaker:** the old history, in which `send` has returned, has no expected failure and no known issue. | a second reading |
| `exec_pair/test_ledger.py` | Each case ends its clerk's `accept`. | No assertion changed. After a pause, an earlier case's thread had taken one program's connection, and with it 58 entries. As strict. | a second reading |
| `mailbox/retained_test.cc`, `exec/replay_test.cc` | `TheOldestMakeRoom` has become its opposite, and the run at work does not expire. A helper answers registrations. | Stricter. The expected failure's demand is in `AtTheBoundNoCopyGoes*`. | a second reading |
| `tests/model`, `tests/drills`, `exec_pair/test_runtimes.py`, `docs/promises.md`, `tests/promises/promises.md`, `docs/threat-model.md` | Nothing. | They are as at c1eee994, so no line has left a list of promises or the threat model. | a comparison of the trees |

The old histories of the two weaker tests of `hitless exec` are now [expected failures](exec-open-bugs-tried.md#two-tests-that-had-become-weaker), and known issues.

## From fd0c6cd3 to 8a78886b

This is a second reading of `git diff --diff-filter=MD fd0c6cd3 8a78886b -- tests drill`. All of it was read, not run. New files, and files that only gained cases, are left out.

| Test | What changed | Verdict, and why |
| --- | --- | --- |
| The rig's `overloaded-link` (de65e697) | Its link was made thin from the start. | **Weaker:** the workload had changed to admit a fix. 1a124b92 put it back, and took that fix out. |
| `sim/site/gateway.cc`, `may_outrun_optional_wal` (9c43cad6) | `wal_given_up` sets `may_do_without_wal` again, if the plan has `wal.optional` and a narrow window. | **Weaker: a new excuse,** though [with a cause](bug-checker-overlooks-narrow-disks.md). It ends two checks of copies for the rest of the run, even after the WAL is back. Its one seed now takes another course, so no known seed needs it. Remedy: excuse only what was confirmed while the WAL was given up. |
| `mailbox/many_releases_test.cc`, `SparesWhatABackupMayHold*` | It is no longer expected to fail. It demands the marks of messages and spools. | **Weaker.** The old case released only sends and checkpoints, which `ShedItems` still forgets. A WAL's backup might list them again. That has no expected failure and no known issue. |
| `kernel/host_changes_test.cc`, `ThatHasBrokenSinceItsLastRun*` | It is no longer expected to fail, and has 65 s, not 3. | **Weaker.** The known issues name a broken `take`, which has a new expected failure, but not that minute. |
| `mailbox/blame_test.cc`, `DeadlyMessageIsSetAside` (97376be9) | It is no longer expected to fail. Each life lasts up to 10 s, not 3. | **Weaker:** the limit rose with the fix, and the old timing is not run. |
| `node/walls_test.cc`, a machine that drops one peer's packets | The expected failure at 700 ms is gone. The address has 1,400 ms, and the peer must get a COOKIE ACK every 550. | **Weaker.** The bug is still a known issue for Linux and for young associations, and has no test. A COOKIE ACK to any of the 20 peers counts. |
| `operations/test_kept_messages.py` (6b8d1996) | An unread spool gave the exit status 4 at once. It must now give 0 for the first 10 s of protection. | **Weaker,** for behaviour that changed. P56 does not name those 10 s. |
| `node/lineage_names_test.cc`, `LetsNoStalePrimary*` (ea588428) | The expected failure demanded that it stop serving. It must now deliver no message. | **Weaker** about the role: it still attaches an application. What it can still repeat has a known issue and an expected failure. |
| `pair/verdict_test.cc`, `ThatNeverLasts*` (9a05170c) | The role stops moving for repairs of 0.5 s, not 3. | **Weaker** about flapping, on purpose, and stricter about following a fault. It no longer tests the hour of calm. |
| `monitoring/conftest.py` | It overwrites `hitless_starved` and `hitless_spare_capacity_ratio` in the real scrapes. | **Weaker,** with cause: other tests fill the cores. A sound pair that reported either wrongly would pass. |
| `mailbox/table_copies_test.cc`, `WorkerThatIsSeatedAfterADeletion*` | It is no longer expected to fail. The first worker receives, and writes the key again, before it deletes it. | The assertion is the same, but the old history is not run. |
| `drill/test_known_bugs.py`; the rig's `choked-link` | `slow-handshakes` must pass. `choked-link` may drop the standby once, and must fail by an abort, not a stall. | The first is stricter. The second is **weaker** about the standby, and a stall beside the abort goes unseen. 1a124b92 put it back. |
| `sim/world/link.h` | A link reports its true capacity. | Kinder than the host, whose probe can be late or wrong. |
| `node/stalls_test.cc`, `FirstDial` | The expected failure passes with usrsctp's cookie. Another stack's dial must stay. | Narrower, to the stack that has the bug. |
| `node/wal_test.cc`, `node/probed_pair.h`, `arbiter/contract_test.cc`, `operations/test_peers.py`, `mailbox/last_commits_test.cc`, `aside_test.cc`, `LeftoversAreLimited` | Either machine may begin the next lineage. The others gain a step or a setting, to reach their case after a fix. | As strict about what each is for. |
| `operations/test_known_gaps.py` | Removed. Its four cases are in `test_backups.py`, `test_role_hook.py` and `test_spool_in_memory.py`. | Each has a test by its name, and the block that is still missed has an expected failure. Only the hook's was compared: it has lost its limit of 1 s. |
| `node/damaged_wal_test.cc` | Two expected failures moved to `host/bad_sector_test.cc`. | Stricter: they demand every message. Two bad blocks have an expected failure. |
| The other expected failures of `workers_spool_test.cc`, `giving_way_test.cc`, `lineage_names_test.cc`, `walls_test.cc`, `membership_test.cc`, `search_test.cc`, `reassurance_test.cc`, `test_differing_machines.py` and `test_known_bugs_of_ends.py` | They must pass. | As strict or stricter, with the same histories. |
| `host/wal_test.cc`, `unserved_spools_test.cc`, `mailbox/spools.h`, `spool_test.cc`, `client/test_spool.py`, `disks/full_disk_erases_wal.py` | Damage is wider, or takes the parity too. | As strict: parity would mend the old damage. |
| `disks/sweep.py` | `may_lose` is gone. | Stricter. |
| `promises/check.cc`, `app.cc`, `run.py`, `faults` | There are new findings. A late spool may not reorder. A stopped reader excuses a wait only until it reads. | Stricter, with no new excuse. |
| `promises/promises.md` | P23 adds 0.25 s for a packet thread. P38 lets a successor get a notice again. P94 stays where it exited. | P23 and P38 are **weaker** as written. No check of theirs was eased. |
| `sim/check`, `overloaded`; `sim/main.cc`, `--known-bug` | Storms are timed, from the last movement. | Stricter: they were not timed at all. Only `slow-cores` has a known bug. |
| `operations/test_commands_and_power.py`, `test_upgrades.py`, `far_peer.py`, `test_looking.py`, `host/test_daemon.py`, `mailbox/support` | Power cuts lose unsynced writes, upgrades bear load, and more is asserted. | Stricter. |
| `client/test_ownerships.py`, `operations/test_routed.py` | The peer is paused so that the queue stays full. The slow router keeps its changes in order. | As strict. |
| Seven mutants, `drill/exec_bench`, `fuzz/small_pair`, `sctp/support`, `node/compatibility_test.cc`, `exec_pair/test_shapes*.py`, the build's files | They follow lines and interfaces. | As strict. No mutant was planted. |

## What became of the weaker rows

| Test | What became of it |
| --- | --- |
| `may_outrun_optional_wal` | [Narrowed](bug-checker-overlooks-narrow-disks.md) to what was confirmed while the WAL was given up. |
| `DeadlyMessageIsSetAside` | The old timing is back, and **expected to fail.** The longer lives had hidden that an innocent message is set aside. |
| `test_kept_messages.py` | The old demand is back, and **expected to fail.** |
| `WorkerThatIsSeatedAfterADeletion*`, `ThatNeverLasts*` | The old history and the hour of calm are back, and pass. |
| `test_links.py` | The loss of unbound links has an expected failure and a known issue. |
| A send that outlasts the sidecar | A timer's send that is undone has an expected failure and a known issue. |
| `SparesWhatABackupMayHold*`, `walls_test.cc` | Both bugs were mended, the first up to a share of the disk. The address has 850 ms, which is still more than the first 700. |
| `ThatHasBrokenSinceItsLastRun*` | It is expected to fail again, since that fix was taken back. |
| `rejoins_in_a_storm_on_a_thin_link` | It was **weaker** with eight seeds, since nothing demands that one has both the crash and the thin link. `rejoins_while_a_storm_fills_the_link` plays that history, and fails in 3 seeds of 3 without the fix. |
| P23 | The stronger promise is back, and [is true](bug-hung-packet-thread-is-borne-twice.md). |
| P38 | It stays. If an instance dies before it commits a notice, no gateway can tell whether it had read it. The notice then comes twice, or may never come, which P2 forbids. The rig now finds one that comes again after a release or an orderly end. |
| P94 | It stays. A gateway that exited would lose the last copy, and the changelog has the step. |
| `monitoring/conftest.py`, `exec_pair/aside.py`, `LetsNoStalePrimary*` | **Still weaker,** as above. |

## From 5876588a to b510436b

This is a second reading of `git diff --diff-filter=MD 5876588a b510436b -- tests drill`. It was read, not run. Files that only gained cases are left out.

| Test | What changed | Verdict, and why |
| --- | --- | --- |
| `promises/check.cc` (d0815b53) | A relayed send may come back to its sender after `Lost`, beside another worker's uncommitted notice. | **Looser, rightly.** The library of 2.0.0 documents it, and the excuse has six conditions and planted cases. P38 is weaker as written. |
| `promises/run.py`, `copy_has_hole` | `spool_damaged` is excused if the script's own copy of a WAL has a hole. | **A new excuse, with cause.** It looks at the files and not at the product's word, and excuses no loss. It also takes a torn parity beside a mark for a hole. |
| `sim/check/association_book.cc` | After several faults, each INIT that is refused within 2 s of a failed trial of a disk excuses one refusal. | **A new excuse, with cause.** The trial is the simulator's own, but the count is from the product's log. |
| `drill/judge/capture` (71235f82) | The gateways' search on port 7410, and an ICMP that quotes it, are passed over. | Looser only for traffic that is new. |
| `WorkersSpool.HasTheCheckpoint*` | It waits 13 s, not 3. | **Weaker** about time: a hung worker now holds the spool up, so that a slow one's messages are not repeated. The assertions are the same. |
| `*LeavesItsUnreadMessagesToTheSpool` | It became `OwnerOfASpooledCopy.*`, whose gateway says that it has stepped aside. | Stricter about the outcome. The old history, in which the library never hears that, is not run. |
| `*ThatWasAttachedAllAlong` | The instance is hung up on, and gets the flags when it returns. | As strict: nothing may come without a flag. |
| `test_backups.py`, `test_peers.py` | A block that only one machine has must fail, and be in force. | As strict about what is confirmed, for behaviour that changed. |
| `ForgottenHole.*` | It must pass while both addresses are served. | As strict: the old history is still expected to fail. |
| `DeafHolder.*` | 1,400 ms became 850. | Stricter. |
| `UnsavedSpoolAndDisk`, `Forgetting.*`, `RecycledFile` | They set a small disk, or remove the new mark, to reach their case. | As strict. |
| `*_of_a_program_with_a_mapping`, `test_archive.py`, `test_retained_on_spares.py` | A wait is bounded, and the lists of files leave out an empty one and those that came later. | No assertion about messages changed. |
| The other expected failures that now pass, and the mutants | They lost their mark, or follow their lines. | As strict. No mutant was planted. |
| `sim/check`, `sim/peer` and `sim/site`, for `--stall` | `packets_pile_up` and `times_only_from_sack` switch checks off. | Only `crowd` and `both-down` set them, so no class is affected. This row is by their author. |

## Excuses that were read again, and narrowed in 67d7e11c

| Test | Verdict, and what became of it |
| --- | --- |
| The simulator's refusal on a full disk | Wider than its reason: any machine's disk counted, and an unused excuse never expired. It now takes that gateway's latest trial, and lasts a second. |
| `crowd` | Its control had the check of waiting packets off too. It now has it on. |
| `both-down` | Sound. It times a letter from its SACK, since the wait before that is the outage's. It does not time sends. |
| A relayed send's second notice | Sound, and as narrow as the records allow. P38 has its old words again, with the change marked. |
| `copy_has_hole` | Sound: it excuses one finding in one fault, and no loss. |
| The rig's `chattr` | One refusing file was enough, and nothing was checked afterwards. Each file that has stayed is now tried, both times. |
| `WorkersSpool.*` | The library waits 10 s for a hung worker. The tests now allow 11 s, not 13. |
| `Tally::OnTaken` | **Still wider than its reason.** It takes any gap for consumed, though only an entry ahead of a `Lost` can follow one. |
| `*_had_missed_some_files` (25891394) | It now strikes the fault that its known issue named, and demands more. **Weaker** in one way: a file that is removed from both disks by hand still goes untold, and has no test. |

[The restored tests](restored-tests.md) have their verdicts there.
