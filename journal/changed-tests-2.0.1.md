# Tests that changed between 2.0.0 and 2.0.1

This covers each test, checker, fixture and mutant that was changed or removed from c1eee994 to fe562076: `git diff --diff-filter=MD c1eee994 fe562076 -- tests drill`.
The second reading was independent of the changes. It built nothing and ran no test, so the remedies below are untried. No file was removed. Files that only gained cases are left out.

| Test | What changed | Verdict, and why | Check |
| --- | --- | --- | --- |
| `sim/site/gateway.cc`, `wal_given_up` (5b69c34e) | With `wal.optional`, that event sets `may_do_without_wal`. | **Looser, and not justified as written.** The product's own word ends the checks of removals and second copies for the rest of the run, even if it [blames a sound disk](bug-pause-blamed-on-the-disk.md). A third reading showed that no plan makes a disk that slow, so the excuse is gone. | a second reading |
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
| `operations/test_firewalls.py`, `test_nats.py` | Their sites' folders are in memory. | No assertion or time changed. One run failed when a sync of the disk that all tests share took 115 ms, and the pair rightly said `primary-disk`. | none yet |
| `exec_pair/test_links.py`, one case of `test_addresses.py`, two of `test_reads.py` | Unbound links to one peer must be opened anew, and their unread messages set aside. The two bind their ports. | Stricter about swaps, with no expected failure. Only bound links must still be kept. | none yet |
| `exec_pair/test_known_bugs_of_ends.py`, a send that outlasts the sidecar | It is in `test_killed_sidecar.py`, and learns of the send from the log. | It no longer demands a send of which nobody outside can know ([why](bug-exec-killed-sidecar-leaves-things.md)). | none yet |
| `exec_pair/test_ledger.py` | Each case ends its clerk's `accept`. | No assertion changed. After a pause, an earlier case's thread had taken one program's connection, and with it 58 entries. | none yet |
| `mailbox/retained_test.cc`, `exec/replay_test.cc` | `TheOldestMakeRoom` has become its opposite, and the run at work does not expire. A helper answers registrations. | Stricter. | none yet |
| `tests/model`, `tests/drills`, `exec_pair/test_runtimes.py`, `docs/promises.md`, `tests/promises/promises.md`, `docs/threat-model.md` | Nothing. | They are as at c1eee994, so no line has left a list of promises or the threat model. | a comparison of the trees |
