# What had to hold for 3.0.0, and whether it does

Most of what was demanded of the seal, the receipts and the verdict holds on the finished code. Three demands are missed in part, and two wait for the final code.
Every run had real programs on two to eight cores of a machine whose host took 2 to 14% of the time away, so no time here is a measurement.

The *scripts* are the reproducers of the outside studies, which are not in this repository. Each takes a built checkout, and exits with 0 if the product is right.
Unless a row says otherwise, the build is b77b1d1b. Rows marked * ran on the same changes just before they were rebased.

## The seal

| must hold | how it was run | outcome |
| --- | --- | --- |
| The scripts of the losses pass. | `wal_file_removed.py`, also with `--all` and `--pair` * | **Held.** |
| Those of the overlapping faults pass. | `checker_undoes_commits.sh`, `paused_owner_unflagged.sh`, `sacked_but_late.sh`, both `release_*.py` *, and `missing_file.py` with each of its five harms | **Held.** `missing_file.py` found the WAL's files by their `.synced`, which is gone. Only that step was changed. Up to 6,000 messages are then lost, and that is told. |
| 300 runs of overlapping faults pass both judges. | `tests/promises/overlap.py . OUT --seed 93000 --runs 20` | **Left for the final code.** These 20 passed. An outside tester's then found [three faults](sends-in-doubt.md#a-silent-owner-waits-for-the-seal), which are mended. |
| Each file is missing, empty or cut short after a power cut. | `tests/disks/lost_files.py . single`, `pair` and `lone` | **Held.** |
| The model has spares. | `tests/model/sealed.pml`, which `make test` checks | **Held.** |
| 200,000 fresh seeds show nothing. | `hitless-sim --seed 9300000 --seeds 300`, in twelve classes | **Left for the final code.** Of these 3,600, two showed a spool ahead of `Resumed`, which is mended. |
| No known loss or repeat is left. | The scripts of [the two spares](breaking-the-data-path.md#two-spares-with-one-name) and of the paused twin, the second also with a dead successor and with workers | These pass. But **[one new repeat is open](sends-in-doubt.md#a-silent-owner-waits-for-the-seal),** which takes five faults and a machine that was given up. |
| What earlier versions stored opens whole. | `ctest -R stored/`, at 44c6f1a5 | **Held.** |
| A pair of 8d79fdb8 with a spool rolls under load. | `overlap.py . OUT --sealing --old RELEASED` | **Held,** as did the other 18 scripts. That load is light. |

## The receipts

| must hold | how it was run | outcome |
| --- | --- | --- |
| The table of shapes and ends passes. | `ctest -R exec_pair/shapes`, at 44c6f1a5 | **Held.** |
| The scripts pass, and an AMF's restart raises no alarm. | `deposed_twin.sh`, `ngap_restart.sh`, `dead_application_is_a_black_hole.sh`, and `fail-exec-with-a-stuck-journal`, also with `gateway` * | **Held.** |
| osmo-stp bears 200 restarts and 200 kills at the rated load. | `drill/exec_bench/bench.py BIN guide restart:30000:200 kill:30000:200`, with 60 associations | **Held** for the messages: none of 7.2 million was lost, repeated, reordered or set aside, and no ASP ended. In the restarts they waited at most 0.7 s. **In the kills they waited up to 42 s,** since it did not catch up between them on four cores. That is a known issue. |
| freeDiameterd and Kamailio answer all that they held. | `bench.py BIN diameter kill:3000:20`, and `tests/exec_pair/soak_kamailio.py` | **Held.** |
| Open5GS serves again within 10 s of its AMF's kill. | The pair as `hitless init` writes it, a cold twin, and UERANSIM on Linux's SCTP | **Held.** 6, 9 and 12 UEs, old and new, were registered 3.3, 3.5 and 4.1 s after three kills. Nothing was set aside. The pool's other AMF was not run again: [UERANSIM's old UEs do not move to it](exec-reset.md#with-the-real-programs). |
| No loss, repeat or wrong answer of `hitless exec` is known, and its stored data opens. | docs/known-issues.md, and `ctest -R stored/` | **Held.** |

## The verdict

| must hold | how it was run | outcome |
| --- | --- | --- |
| The hosts' scripts pass. | `fail-bfd-source-port`, `fail-firewall-changes-marks`, and `fail-source-rule-for-the-own-address`, also with `firewall` * | **Held.** |
| So do the two that need Debian's kernel. | `fail-firewall-reload-with-the-sctp-module`, also with `standby`, and `fail-peers-interface-in-a-vrf`, on 6.1.197 under emulation | **Held.** Two runs failed by their setup. One heard no echo in its first 3 s, before any reload. In the other we had loaded the `sctp` module, so the scripted peer's own kernel aborted it. |
| So do those of growth and of the users. | `dead_peer_bars_maintenance.py`, `short_cut_of_many_peers.py`, `many_streams_keep_the_standby_out.py`; `source_address_changes.sh`, `own_applications_unprotect.sh` and `capture_misses_the_peer.sh` * | **Held.** |
| No wrong answer is known. | docs/known-issues.md | **Held.** |
| With 6,000 hosts that come and go, the pair is protected, drains, and is protected within 5 s of a repair. | 64,000 associations, 500 messages/s, and one host a second away for 10 s. The study's peers, on the same cores | **Held in one run of two:** see below. |
| No known issue lets one fault at the rated load end a call or stall it for 3 s in a protected pair. | Each row of docs/known-issues.md, with the settings of `hitless init` | **Missed by three rows:** see below. |

### The 6,000 hosts

| cores, and the share that the host took | at rest | `drain` | protected after a repair |
| --- | --- | --- | --- |
| six, 4% | protected for all of 15 s | done twice, in 1.7 s | 2.9, 4.7 and 4.3 s |
| four, 14% | protected for all of 65 s | **refused** for 47 exposed associations, and later done | 3.2, **6.9**, 4.9 and 2.1 s |

In the second run the peers' generator, which has one thread, repeated 21,000 messages, and some waited 12 s. So heartbeats really went unanswered. We did not find out whose lateness began that.

### The rows with one fault

| row | why it counts |
| --- | --- |
| A Go successor with 2,000 associations | `bench.py BIN ngap --links 2000 kill:30000:3 power:30000:2` had gaps of 4.1 and 2.8 s, and messages waited up to 11 s while it caught up. That was on six cores, of which the host took about a seventh. On eight, with 2% taken, single faults cost 1.3 to 2.0 s. |
| A port that loses a fifth of its packets | One verdict in a hundred is late, and a peer with RFC 9260's timers then waits just over 3 s. [More probes only make that rarer](bug-trials-of-a-bad-port.md). |
| A close behind Linux's NAT after a switchover | A carrier peer aborts up to 2.5% of its graceful closes. That call was ending, and no message is lost. |

Each other row takes two faults, an overload, a link of 8 Mbit/s, a program that breaks its contract, or a pair without adoption or a fence. Or the pair says beforehand that it is only partly protected.
Every row has an expected failure, but for those of the proxy and of overload.

## The NAT's control was the simulator's fault

`hitless-sim --stall nat --control` failed in 10 seeds of 160. In the one that we read, the standby had drawn the primary's address for a trial, and gave it up while a peer's DATA was on its way there.
The real host goes on receiving for 50 to 500 ms (`AddressKeeper`), but the simulated one dropped the packet, and that peer's first timeout is 3 s. It now receives for up to 50 ms, and 200 seeds pass.
