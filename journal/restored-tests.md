# The fault tests that were eased since 1.0.0, and what became of them

Between d15bcc54 and c1eee994, about twenty groups of fault tests were [eased, excused or removed](changed-tests.md). We first put each back as it was, and ran it.
One that the product fails is now expected to fail, and its bug is among the [known issues](../docs/known-issues.md). One that was wrong has a replacement with the same faults.

The last column is by a second reader, who has written none of this. It compares the sources, so no count of seeds or runs was checked.
A test that is newer than d15bcc54 was compared with the row's account of it.

## The gateways

| test | what was eased | what became of it | second reader |
| --- | --- | --- | --- |
| `choked-link` | It passed, and became an expected failure outside `make test`. | The simulator's class `chokes` has that fault and the 3 s, and `make test` runs it. Both are **expected to fail,** since [the fix was taken back](bug-choked-link-stalls-the-peers.md). | **Weaker** than at d15bcc54, where it passed. Read before the fix was taken back, and not run. |
| `Pair.LargeBatchThatMoves*` | The standby is awaited for 1 s, not 0.55. | **Replaced.** The 0.55 s stood for "no carrier peer aborts", from before peers got signs of life. That limit [dropped a sound standby](sharing-a-slow-link.md#large-commits), and half of the calls then ended. `LargeCommit.*` demands the old bound of what a peer sees: while such a commit crosses the link, it never goes unanswered for 550 ms. Linux ignores the answer to DATA, and gives up only after 1.3 s. No test of `make test` has that with Linux itself. | **Weaker,** and the row overstates. `LargeCommit.*` sends no large commit: it blanks the link, raises `slow_standby` to 2 s, and counts COOKIE ACKs. Read, not run. |
| `resume.toml`; the rig's `resume`, `lone-power`, `block`, `moved-arbiter`; four of `TwoDisks` | A power cut became a kill, or excuses a restart. | **The old demand was wrong.** To resume a lone log after a boot [served a stale copy](resumption.md#the-options) in 132 of 1,000 seeds. Every power cut is run again, and must now give each SACKed message from a spool: `Boots/UnequalDisks.*` (the four), and the lone return in `moved-arbiter`. The rig's other three and `last-machine.toml` already did. | **Weaker** about calls, with cause, and as strict about messages. True, but the lone return is `moved-arbiter-alone`, which has lost the limit of 8 s. The four are newer than d15bcc54. Read, not run. |
| `Stopping.*` (5) | The mate must return too. | Wrong for the same reason. `StoppingAndReturning.*` runs all five both ways. Alone, the machine must serve, and spool exactly the 20 messages. | **Weaker** about calls: alone, it resumed within 3 s, and now makes a cold start within 15. As strict about messages, of which there are 2,000, not 20. Read, not run. |
| `BesideVersionOne.ThePrimarysWal*` | The mate must have been dropped first. | The old history is back, and must spool every message. With both machines back the calls should stay, and that is **expected to fail**. | It is newer than d15bcc54. True: both tests kill the two gateways at once. Read, not run. |
| `upgrade-resume` | 15 s became 90. | It must be protected within 15 s again. As it was, it also counted the associations, and failed: they now restart, and an idle peer dials again only after its next heartbeat. So that count keeps its 90 s. The old node is still upgraded first, since 2.0.0 reads no spool beside it. | **Weaker,** as the row says. The 15 s also begin later, after a wait of 4 s and the upgrade. Read, not run. |
| `Pressure.*`: two | The peers' load fell from two thirds of the link to a sixth. | **Put back,** beside the lighter ones. Both pass. They look at `PeersExcess`, by which the windows now close. | As strict, and true. They have the old loads, and watch the last 2 s, not just the end. Read, not run. |
| `Pressure.*`: thirteen | Removed. | Their mechanism is gone: it told a slower link from a greater load, to drop the standby for the first. Its two outcomes are tested on whole pairs: the 3 s on a slowed link by `chokes`, and a standby that load does not cost by `surges`. | **Weaker:** the old tests also convicted a standby that was a little too slow. Read, not run. |
| `ReassemblyMemory.KnownBugQuietPeer*` | 1,000 became 4,096, and it passed. | **Put back, and expected to fail,** as it was in 1.0.0. It is `BehindAFlood.KnownBugQuietPeer*` now, since the mailbox sets the order. The message comes 2,049th. | As strict, and true: 5,000 messages, and the bound of 1,000. Read, not run. |
| `Probes.LightLoss*` | 2 s became 4. | **Put back, and expected to fail.** The test with 4 s stays for its other demands. To clear the flaw after fewer answers would let a lossy port pass for sound. | It is newer than d15bcc54. True: the expected failure has the same loss and the 2 s. Read, not run. |
| `Probing.*` | Two demanded only the flaw, one in 250 ms and not 200. | Both demand the giving way again. One passes as it was. The other takes 219 ms, so it is **expected to fail** at 200, and must pass at the manual's 230. | As strict, and true: 120 and 200 ms, now on whole nodes. Read, not run. |
| `Leftover.IsInspected*` | Removed. | **Put back.** It passes. | As strict, and true. It also demands no inspection while there is no file. Read, not run. |
| `Spools.InexactOne*` | An expected failure asserts the repeat. | **The old test was wrong at its level.** A copy alone cannot tell whether its successor had the commit, as the test beside it shows. The record now tells, and `WalOfAnEarlierPrimary.LeavesASpoolWithEither*` makes the old demand of real nodes. It passes. | True. The replacement demands exact outcomes both ways, but only with the arbiter's record intact. Read, not run. |
| `*IsNotSaidToHavePassed*` (2) | Expected failures came to accept "protected". | Neither node may say "protected" for a second, as before. Both pass: the pair says that it is partly protected. | **Weaker, and "as before" is untrue.** They demanded that `is_protected` be false, and now look only at the word. A partly protected pair has `protected` true in its JSON and its gauge, and with no association `hitless status` exits with 0. Read, not run. |
| `test_drain_tries_the_route_again*` | Likewise. | `test_pair_is_not_protected_once_the_router*` is **put back, and expected to fail,** as it was in 1.0.0. | As strict, and true. It looks once, after the same 2 s, and demands the route's flaw. Read, not run. |
| `middleboxes*.toml` | The switchover moved from 1 s to 5. | **The old time was wrong, and stays changed.** At 1 s, all six kinds passed twice with usrsctp. But the command refuses until the pair has tested its new peers, for which it has 5 s. We infer that this is why the old test failed by chance. The switchover is still unforced, and so demands protection by then. | It is newer than d15bcc54. **Weaker,** as the row says, for a cause that is only inferred. Read, not run. |
| `RealUsrsctp.StarvedPeerKeeps*` | Its peer got longer timers. | **The old test was wrong.** It holds an answer in a carrier peer's own socket for 10 s. That peer then sends nothing, counts its own timeouts, and aborts as its random timers fall. The gateway sees no packet by which to know. The test is unchanged, and has the timers of the run that it imitates. | It is newer than d15bcc54. The row describes it truly. That a carrier peer's abort cannot be avoided was not checked. Read, not run. |

## The simulator

| test | what was eased | what became of it | second reader |
| --- | --- | --- | --- |
| `storms`: the cost | A packet's cost fell from 200–500 to 80–160 µs. | **Put back** as the class `slow-cores`, **and expected to fail.** In 53 of 400 seeds, packets wait beyond the peers' timers for 2 s. No seed failed otherwise. | It is newer than d15bcc54. True: `slow-cores` has the old costs, and any other failure fails the test. Read, not run. |
| `storms`: stalls | None was timed. | No association may now stand still for 3 s, in either direction. The worst of 300 seeds was 1.4 s. A message's own wait has no bound while more is offered than the machine carries. | It is newer than d15bcc54. Stricter, and true. Read, not run. |
| `verdicts` | It asks for trials, and skips the age of `way-in`. | **Put back** as the class `unasked`. 600 seeds of 600 pass. | It is newer than d15bcc54. True, but `make test` runs 20 seeds of `unasked`, against 150 of `verdicts`. Read, not run. |
| `rollback` | The arbiter is put back only while both gateways are down. | The class `put-back` does it whoever runs. In 5 of 6,000 seeds the pair never regained its redundancy. That [is mended](bug-knock-hides-a-takeover.md). | Stricter than at d15bcc54, and true. Read, not run. |

## `hitless exec`

The expected failures are in `test_known_bugs_of_setting_aside.py`.

| test | what was eased | what became of it | second reader |
| --- | --- | --- | --- |
| `test_runtimes.py` | Erlang may have 96 answered messages set aside, not 0. | Erlang's timer falls there by chance, so the 0 would fail by chance. `*_for_a_timer_of_the_runtime` makes that timer on purpose, demands 0, and is **expected to fail**. | It is newer than d15bcc54. True. The test itself still allows the 96. Read, not run. |
| `test_ledger.py`, `mapping-kill` | 200 listed for each kill, where others allow 3. | Likewise: `*_of_a_program_with_a_mapping` demands the 3, and is **expected to fail**. | It is newer than d15bcc54. True. The test itself still allows the 200. Read, not run. |
| `test_a_fast_peer_sees_no_hole*[m3ua]`, `test_a_planned_restart_loses_no_request*` | They accept a message that is set aside. | **Put back, and expected to fail,** as they were in 1.0.0. | As strict, and true. Each must now fail for its own reason. Read, not run. |
| `test_a_handover_gives_all_up*` | A request may come again, or be set aside. | **The old test was wrong:** it demanded that answers pass the requests of their stream, which breaks the first promise. In stream order the leaving program reads those requests, and answers none. Each must now be repeated with the T flag or be set aside, exactly once, and after a close too. | d15bcc54 has no test of that name, and the old form was not read. The present one does demand exactly one of the two, for every end. Read, not run. |
| `test_pieces.py` | A begun message is set aside after an unrelated write. | **The old tests contradicted each other.** One demanded the whole message again, and three expected failures forbade that, for programs that make the same calls. The present ones demand exact outcomes, with no loss and no repeat. Unchanged. | **Weaker,** since a begun message that a write has followed now needs the operator. The row is true. Read, not run. |
| `test_a_spool_is_set_aside*`, `test_all_that_was_unread*` | They used `--one-way`. | **Put back:** both run in the default mode too. There, a read that got no answer must also be set aside. | True of the modes, but the second is still **weaker** than at d15bcc54. Its last write came just before the crash and had to arrive. Since 4deec6de the test awaits that write first. Read, not run. |
| `test_a_late_stall*` | The stall fell from 6 s to 2, and parts come every 2 ms, not 250. | **Put back** as `*_in_an_answer_with_slow_parts`, **and expected to fail.** The hole is logged, but the peer does not learn of it. | It is newer than d15bcc54. True: it has the 6 s and the 250 ms. Read, not run. |
| `exec_pair/commits` | They skip on `doubtful_commits`, which their bug would also cause. | The four cases that look for an early commit now skip only if the test's own clock shows that the program lived for 100 ms. None did in 80 runs on overloaded cores. Two tests of deadly messages still skip as before. | It is newer than d15bcc54. True. The two that still skip could hide an early commit. Read, not run. |
| `test_each_answer_is_read_once*` | Removed. | **Put back.** It now also demands the order, and the two open requests again with the T flag. `*_that_version_1_had_given_early` has the checkpoint that 1.0.0 leaves. | As strict about answers, and true. About requests it is **weaker:** d15bcc54 forbade the two repeats that it now demands. Read, not run. |

## The rig

| test | what was eased | what became of it | second reader |
| --- | --- | --- | --- |
| set-aside messages | 256 or 17,408 counted as accounted for, at each death. | [Narrowed](bug-rig-excuses-too-much.md) to what the manual allows a program that answers in turn, and never over 256. `exec-loop` passes at 800 messages/s. On overloaded cores it set aside 714 too many, which is a known issue and is not excused. | Stricter than at c1eee994. The 256 bound only answered messages. A death also excuses up to 256 that were never logged as read: one for each association, unless the program has a mapping. Read, not run. |
| a notice before its send | No finding. | **Put back,** as `notice_before_send`, by the clock. | As strict, and true. Read, not run. |
| `export` | It waits for protection. | **Put back.** Its own poll had missed the last epoch, so it now also takes that from the command's answer. | As strict, and true: its steps are those of d15bcc54. Read, not run. |
| slow disks | Direct writes were off. | **Put back.** A direct write now waits before it begins, in its sync's place. | As strict, and true. Read, not run. |
| full disks | They may no longer fail the WAL. | Each such scenario has a twin, `NAME-refusing`, whose full disk refuses to overwrite files too. | True. The twin refuses by `chattr +i`, which is not ENOSPC, and nothing checks that `chattr` has worked. Read, not run. |

## Later easings

| test | what was eased | what became of it | second reader |
| --- | --- | --- | --- |
| the fleet tests' etcd | It moved into memory. | That [hid a bug](bug-stop-in-a-silence-of-the-arbiter.md), which is **mended**. etcd stays in memory, since other tests' syncs are a fault of no known length. `test_a_roll_bears_a_silence_of_etcd*` now makes that fault in every run, and fails on c1eee994. | True: the new test stops etcd for 0.7 s, and demands a switchover. Read, not run. |
| `operations/firewalls`, `operations/nats` | Their folders moved into memory. | **It hides no bug, and stays.** A sync had taken 115 ms, and the manual makes such a disk a flaw. Those tests demand "protected" of a sound pair, and `VerdictOnDisk.*` demands the flaw. | As strict, and true: only the folders moved. Read, not run. |
| `exec_pair/aside.py` | An export is tried again after "is not the primary". | A node says that only once it has stopped serving, and the command then fails and prints no list. So it hid no wrong answer. It is now tried again only if a gateway's log shows a change of roles meanwhile. | True. It is stricter than before, but a change of roles that nobody asked for still passes. Read, not run. |

Every group that the outside review found eased has a row.

## Since that reading

- `sim.keeps_calls_and_standby_through_a_large_commit` sends a real commit of about 650 KB over 8 Mbit/s, with the default patience. Its peers give up after 550 ms of silence.
- The rig now demands that `chattr` has made a file refuse writes. No `-refusing` scenario has been run since.
- The choked link, a partly protected pair, a crash of both beside 1.0.0 and a send that is undone have expected failures and known issues.
- **Still weaker, with no expected failure:** the calls of a lone machine that boots, the 8 s of `moved-arbiter-alone`, the switchover of `middleboxes*.toml`, `test_pieces.py`, the two skips of `exec_pair/commits`, and the repeated requests of `test_each_answer_is_read_once*`. `unasked` keeps its 20 seeds, since each takes 0.9 s.
