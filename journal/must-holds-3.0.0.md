# What had to hold for 3.0.0, and whether it does

Every script that was run again on the final code passes. One demand is missed: a notice can still come twice. Some costly rows were not run again, and say so.
The runs had real programs on four cores that other work shared, so no time here is a measurement.

The *scripts* are the reproducers of the outside studies, which are not in this repository. Each takes a built checkout, and exits with 0 if the product is right.
d014094f was a release build. The last change of the product, 69486e1d, adds five lines of the proxy (a9be1ab4), one for single gateways, and a mend of [the last copies' order](sends-in-doubt.md#one-instance-at-a-time). None of these runs had the last two.

## The seal

| must hold | how it was run | commit | outcome |
| --- | --- | --- | --- |
| The scripts of the losses pass. | `wal_file_removed.py`, also with `--all` and `--pair` | d014094f | **Held.** |
| Those of the overlapping faults pass. | `checker_undoes_commits.sh`, `paused_owner_unflagged.sh`, `sacked_but_late.sh`, both `release_*.py`, and `missing_file.py` with each of its five harms | d014094f | **Held.** `missing_file.py` found the WAL's files by their `.synced`, which is gone. Only that step was changed. |
| 300 runs of overlapping faults pass both judges. | | | The outside check has those, in docs/results. |
| Each file is missing, empty or cut short after a power cut. | `tests/disks/lost_files.py . single`, `pair` and `lone` | d014094f | **Held.** |
| The model has spares. | `tests/model/sealed.pml`, which `make test` checks | | Not run by itself. |
| 200,000 fresh seeds show nothing. | | | The sweeps are recorded apart. They found a spool that was not called `late`, the fault of order, and [a limit](limits.md#two-workers-both-get-a-lost-sends-notice). |
| No known loss or repeat is left. | docs/known-issues.md, and 20,000 histories of `LastCopiesHistory.*` | b3dfc568 | **Missed.** No message is known to be lost or repeated, and those histories pass. But [notices come twice after twenty boots](sends-in-doubt.md#one-instance-at-a-time). |
| What earlier versions stored opens whole. | `ctest -R stored/` | a9be1ab4 | **Held.** |
| A pair of 8d79fdb8 with a spool rolls under load. | `overlap.py . OUT --sealing --old RELEASED` | b77b1d1b | **Held** then, at a light load. Our run on the final code was cut off before any result. |

## The receipts

| must hold | how it was run | commit | outcome |
| --- | --- | --- | --- |
| The table of shapes and ends passes. | `ctest -R exec_pair/shapes` | a9be1ab4 | **406 of 407 passed.** In one case of `shapes_of_diameter` the first connect timed out, before any fault. We were relinking the programs under that run, and did not trace it. That file passed in two runs of the whole suite. |
| The scripts pass, and an AMF's restart raises no alarm. | `deposed_twin.sh`, `ngap_restart.sh`, `dead_application_is_a_black_hole.sh`, and `fail-exec-with-a-stuck-journal`, also with `gateway` | d014094f | **Held.** `deposed_twin.sh` had to copy all of tests/, since a module has moved. |
| osmo-stp bears 200 restarts and 200 kills at the rated load. | `drill/exec_bench/bench.py BIN guide restart:30000:200 kill:30000:200` | b77b1d1b | **Not run again.** None of 7.2 million messages was lost, repeated, reordered or set aside then. In the kills they waited up to 42 s, since it did not catch up between them on four cores. |
| freeDiameterd and Kamailio answer all that they held. | `bench.py BIN diameter kill:3000:20` | d014094f | **Held,** on two cores. Two earlier tries failed since that build lacked `hitless-exec-load`. `soak_kamailio.py` last passed on b77b1d1b. |
| Open5GS serves again within 10 s of its AMF's kill. | The pair as `hitless init` writes it, a cold twin, and UERANSIM on Linux's SCTP | b77b1d1b | **Not run again.** UEs were registered 3.3 to 4.1 s after three kills. [UERANSIM's old UEs do not move to the pool's other AMF](exec-reset.md#with-the-real-programs). |
| No loss, repeat or wrong answer of `hitless exec` is known, and its stored data opens. | docs/known-issues.md, and `ctest -R stored/` | a9be1ab4 | **Held.** |

## The verdict

| must hold | how it was run | commit | outcome |
| --- | --- | --- | --- |
| The hosts' scripts pass. | `fail-bfd-source-port`, `fail-firewall-changes-marks`, and `fail-source-rule-for-the-own-address`, also with `firewall` | d014094f | **Held.** |
| So do the two that need Debian's kernel. | `fail-firewall-reload-with-the-sctp-module`, also with `standby`, and `fail-peers-interface-in-a-vrf`, on 6.1.197 under emulation | b77b1d1b | **Not run again.** They held then. |
| So do those of growth and of the users. | `dead_peer_bars_maintenance.py`, `short_cut_of_many_peers.py`, `many_streams_keep_the_standby_out.py`; `source_address_changes.sh`, `own_applications_unprotect.sh` and `capture_misses_the_peer.sh` | d014094f | **Held.** |
| No wrong answer is known. | docs/known-issues.md | 69486e1d | **Held** with the settings of `hitless init`. With a single floating address, a pair behind a bad port may say that it is protected. |
| With 6,000 hosts that come and go, the pair is protected, drains, and is protected within 5 s of a repair. | 64,000 associations, 500 messages/s, and one host a second away for 10 s | d014094f | **Held:** see below. |
| No known issue lets one fault at the rated load end a call or stall it for 3 s in a protected pair. | Each row of docs/known-issues.md, with the settings of `hitless init` | 69486e1d | **Held, but for a limit and a late refusal:** see below. |

### The 6,000 hosts

An earlier run had failed beside a host that took 14% of the time away. **We put that down to the peers' generator.** We gave it one core, and measured how long it waited for that, and what its socket dropped.

| the generator | it waited, and dropped | at rest | `drain` | protected after a repair |
| --- | --- | --- | --- | --- |
| shared its core with batch work, by our mistake (b3dfc568) | 84% of the time, and 1.1 million packets in 31 s | protected in 33 looks of 120; 78,000 repeats | **refused** | |
| had it at a real-time priority (b3dfc568) | nothing | all 120 | twice, in 2.1 and 1.7 s | 3.6 and 4.4 s |
| the same (d014094f) | nothing | all 240 | twice, in 2.0 s | 3.1 and 3.5 s |

The first row has the earlier failure's signs, and there the gateways waited for their cores less than in the others. Peers that drop the heartbeats really are exposed, so the verdict was true. The earlier run itself has no such measurement.

### The rows with one fault

| row | what became of it |
| --- | --- |
| A Go successor with 2,000 associations | [Mended](exec-succession-at-scale.md#a-go-successors-options). At the rated load on eight cores a fault leaves a gap of 1.1 s. It was not tried on busy cores again. |
| A port that loses a fifth of its packets | [Under load it is blamed late](bug-trials-of-a-bad-port.md#under-load) in 2 faults of 1,500 in the model, and was in 36. [No design removes the rest](limits.md#a-packet-and-its-retransmission-are-both-lost) for a peer that writes to one address. |
| A close behind Linux's NAT after a switchover | With adoption none of 300 was aborted, even before. [Without it](bug-nat-passes-only-heartbeats.md#the-close), about one in 3,000 still is. |
| A late refusal | It takes a refused handshake, and then a packet that is delayed for 4 s or past a change of primary. A strict reader may call that one fault. |

Each other row takes two faults, an overload, a link of 8 Mbit/s, a fault of the peer's own stack, a program that breaks its contract, or a pair without adoption or a fence. Or the pair says beforehand that it is only partly protected.

## The fleet

| script | commit | outcome |
| --- | --- | --- |
| `fail-fleet-logs-in-at-once`, also with `pause` and `signed` | d014094f | **Held.** All 40 pairs were protected at the look after 20 s, 10 s and 10 s. |
| `fleet_status_disturbs_the_fleet.py` | d014094f | **Held.** No pair of 50 lapsed in five calls. Its pairs have no peer, and so now say "partly protected". We had it wait for that in place of "protected". |

All four had also passed once on b3dfc568.

## The NAT's control was the simulator's fault

`hitless-sim --stall nat --control` failed in 10 seeds of 160. In the one that we read, the standby had drawn the primary's address for a trial, and gave it up while a peer's DATA was on its way there.
The real host goes on receiving for 50 to 500 ms (`AddressKeeper`), but the simulated one dropped the packet, and that peer's first timeout is 3 s. It now receives for up to 50 ms, and 200 seeds pass.

## A held request that was set aside

In one run of the whole suite on c2a36c77, `test_each_held_request_is_answered_once[one put by and no rest-power cut]` failed. The one request that the program held was listed as `in_doubt`, and not given again. Nothing was lost.
**So "with a true contract nothing is unanswered" is missed.** The test is right, and is unchanged, so it can fail again.

It failed again in the next run. A commit collects the program's reads, and then asks `Pipe::begun` for a message that was read in part. A message that was read whole between the two counts as begun too, and so may not be repeated.
A commit without an effect now goes by what was begun when it collected its output, and no longer by what is begun after it has looked at the program's threads. With 28 runs side by side, the failures fell from 4 of 168 to 1 of 224.
That narrows the gap, and does not close it. A full mend would note the step at which a message was begun. **This change of `hitless exec` came after 69486e1d, so only `make test` has seen it.**

`test_a_twin_does_not_swap_its_links_to_one_peer[one-anew]` failed once, in that second run: the successor's first message arrived on what the peer took for a predecessor's link. It then passed 36 runs of 36. We did not trace it.

`test_all_that_was_unread_reaches_the_successor*[default]` failed once on a very full machine, with one message set aside where it expects two. A rest between its two reads would do that, and leave the first among the retained reads, as documented.
