# Every run of the last outside check

[The verdict](../docs/results/promises/d014094f.md) rests on those of d014094f. The machine's load average was 100 to 330 on 32 cores, so no time here is a measurement. Each site had cores of its own, which it shared only with work of the lowest priority, and with sites that were waiting for their peers' timers.

## Overlapping faults on d014094f

Seeds 85000 to 85299 had 7,172 faults, 3.5 million SACKed messages, 2.4 million accepted sends and 1,350 spools. 63 had one instance, 109 twins, 68 workers and 60 relays; 69 had etcd, and 45 a spare. Two runs shared each core.
`ledger.py` found nothing. `check.cc` failed five, and we changed neither judge.

| seed | finding | what the records show |
| --- | --- | --- |
| 85013 | `send_listed_twice` × 5 | A worker read the notices from a spool, and that lineage ended before any release. Their writer then got them, flagged. P38 allows that. |
| 85036 | `out_reordered` × 40, `send_listed_twice` × 15 | A worker that woke took the `Resumed` of ended lineages, and we take it that this upset the checker's order of generations. All 7,970 received sends are in their processes' order. The notices came again, flagged, after a commit that was not accepted. |
| 85037, 85182 | `out_lost_told` × 4 and × 3 | The library gave the notices, which need no commit, just before a deposition. The checker drops them with the commit. **A program that discards all at `Deposed` would lose them,** so the guide now says to keep them. |
| 85277 | `out_never_accepted` × 143 | The notices waited for the seal, and the worker was stopped 3 s before that. It had taken that association's `Down` before the `Lost`, so it had no warning. P36 admits this. |

## Scenarios on d014094f

| run and seed | commit | faults | messages | worst stall, ms | verdict | not excused |
| --- | --- | --- | --- | --- | --- | --- |
| selftest-8500 | d014094f | 2 | 207,261 | 1,043 | pass |  |
| upgrade-8500 | d014094f with 8d79fdb8 | 18 | 987,618 | 910 | pass |  |
| adoption-8500 `seconds=160` | d014094f | 59 | 2,587,298 | 1,255 | pass |  |
| plain-8500 `seconds=60` | d014094f | 19 | 1,004,734 | 1,242 | pass |  |
| shadowing-8500 `seconds=40` | d014094f | 18 | 651,510 | 413 | pass |  |
| twins-8500 `seconds=50` | d014094f | 22 | 816,562 | 349 | pass |  |
| workers-8500 `seconds=40` | d014094f | 26 | 652,706 | 391 | pass |  |
| relays-8500 `seconds=40` | d014094f | 25 | 629,417 | 530 | pass |  |
| at-once-8500 | d014094f | 2 | 173,079 | 1,722 | pass |  |
| operator-8500 | d014094f | 14 | 1,119,866 | 748 | pass |  |
| spares-8500 `seconds=50` | d014094f | 9 | 886,119 | 1,368 | pass |  |
| etcd-8500 `seconds=18` | d014094f | 6 | 312,840 | 245 | pass |  |
| relays-shards-8500 `seconds=18` | d014094f | 12 | 301,617 | 329 | pass |  |
| exec-loop-8500 `seconds=18` | d014094f | 8 | 145,763 | 675 | pass |  |
| upgrade-block-8500 | d014094f with 8d79fdb8 | 3 | 59,303 | 118 | pass |  |
| multihomed-one-way-8500 | d014094f | 2 | 150,781 | 508 | pass |  |
| moved-arbiter-8500 | d014094f | 1 | 171,906 | 1,217 | pass |  |

`proxied.py` passed with seed 8500.

## Earlier commits

Up to five sites shared four cores here, to learn [what a core bears](breaking-the-release.md#what-a-core-bears), so most failures are stalls and slow syncs. We traced only those that are named below, or in that entry, and none of the others lost or repeated a message.
"Ended" means an ABORT or a failed association. Runs that did not finish were cut off with their cores, but for `export-8109`, which the rig could not parse. The 100 scripts for the last copies, 82000 to 82223, are in that entry too, and `proxied.py` passed with seed 8104.

**0e21953c.** 34 storms from seed 81000; all passed.
Passed: `selftest-8101`, `calm-8101`, `adoption-8101`, `plain-8101`, `shadowing-8101`, `long-pauses-8101`, `close-plain-8101`, `slow-handshakes-8101`, `close-adoption-8101`, `no-fence-8101`, `frozen-etcd-8102`, `etcd-8101`, `clock-behind-8101`, `stale-watcher-8101`, `old-arbiter-8101`, `threads-8101`, `deaf-8101`, `latent-8101`, `multihomed-one-way-8101`, `narrow-way-8101`, `clocks-8101`, `dials-8101`, `notices-8101`, `spool-8101`, `spool-twins-8101`, `spool-remote-twins-8101`, `at-once-8101`, `nearly-at-once-8101`, `last-copy-8101`, `site-stop-8101`, `late-spare-8101`, `no-fallback-8101`, `failsafe-8101`, `stop-and-fail-8101`, `put-back-quiet-8101`, `lone-disk-8101`, `no-arbiter-disk-8101`, `no-arbiter-both-8101`.
Failed: `going-dark-8102` (in vain), `factory-timers-8101` (stall), `disks-8101` (stall, unprotected), `stutter-8101` (unprotected), `lossy-link-8101` (stall), `going-dark-8103` (stall), `apart-8101` (stall), `new-card-8101` (ended, stall), `lossy-port-8101` (capture_incomplete), `corruption-8101` (stall, unprotected), `holding-8101` (ended, stall), `slowed-link-8101` (stall), `choked-link-8101` (unprotected), `hiccup-8101` (ended, stall), `slow-disk-8101` (did not finish), `closed-windows-8101` (healthy_standby_dropped, stall, unprotected), `neighbours-8101` (stall, unprotected), `overloaded-link-8101` (ended, unprotected), `spool-read-8101` (in vain, unprotected), `spool-copied-8101` (in vain), `resume-both-8101` (in vain, unprotected), `time-namespace-8101` (unprotected), `long-stop-8101` (in vain, unprotected).

**4c76aa3f.** 14 storms from seed 81100; all passed.
Passed: `bad-disk-both-8104`, `reload-8104`, `operator-8104`, `slips-8104`, `retune-8104`, `just-protected-8104`, `idle-8104`, `spares-8104`, `half-dead-8104`, `going-dark-8105`.
Failed: `going-dark-8104` (ended), `joins-a-backlog-8104` (in vain), `rings-8104` (stall).

**9431f115.** 3 storms from seed 81200; all passed.
Passed: `frozen-etcd-8106`, `upgrade-8109`, `upgrade-spool-8109`, `upgrade-block-8109`, `upgrade-resume-8109`, `exec-loop-8109`, `workers-8109`, `relays-8109`, `twins-8109`, `block-8109`, `exposed-8109`, `refusals-8109`, `export-and-remove-8109`, `moved-arbiter-8109`, `moved-arbiter-alone-8109`, `role-hook-8109`, `roll-8109`, `impostor-8109`, `hostile-8109`, `strangers-8109`, `flood-8109`, `exec-twins-8110`, `lossy-peers-8109`, `cuts-8109`, `cuts-twins-8109`.
Failed: `exec-8109` (in vain, stall), `exec-twins-8109` (in vain, stall, twin-a_ended_by_itself_125), `export-8109` (did not finish), `intruder-8109` (unprotected), `multihomed-8109` (ended), `export-8111` (export_changed_the_spool), `joins-a-backlog-8111` (did not finish), `export-8112` (did not finish).

**9431f115, with the witnesses printed.**
Failed: `going-dark-8107` (ended, stall), `going-dark-8108` (ended, stall).

**6c334c7c.** 8 storms from seed 81300; all passed.
Passed: `joins-a-backlog-8115`, `put-back-8116`, `lone-power-8116`, `chaos-8116`, `admitted-8116`, `both-stop-8116`, `resume-8116`, `restarts-8116`, `connects-8116`, `slow-disks-rejoin-8116`, `at-once-always-8116`, `nat-8116`, `firewalls-8116`, `two-networks-8116`, `twins-cables-8116`.
Failed: `going-dark-8113` (ended, stall), `going-dark-8114` (ended, stall), `export-8115` (history_wrong), `slips-8116` (stall), `hung-shards-8116` (ended), `put-back-twins-8116` (did not finish).

**f42ffc98.** 87 storms from seed 84000; failed: 84013, 84049, 84053, 84072.
Passed: `selftest-8400`.
Failed: `upgrade-8400` (ended), `adoption-8400` (ended, stall), `plain-8400` (ended, stall), `shadowing-8400` (stall), `twins-8400` (ended, stall), `workers-8400` (ended, stall), `relays-8400` (stall), `spool-8400` (did not finish), `at-once-8400` (did not finish), `upgrade-spool-8400` (did not finish), `operator-8400` (did not finish).

| run | what the records show |
| --- | --- |
| `going-dark-8102` | Our script waited for the wrong words. |
| `going-dark-8104`, `-8107`, `-8108` | The first find. |
| `multihomed-8109` | A carrier peer lost its first address as it began a graceful close, amid a switchover, and gave up after 0.5 s. Our DATA reached its other address just before. Nothing was lost. |
| `hung-shards-8116` | The ABORT answered a stray packet after a complete close. The peer logged that close 7 ms late. |
| `export-8111`, `-8115`, `joins-a-backlog-8104` | [The rig's faults](changed-tests-3.0.0.md#the-check-of-the-last-hours-changes), which are mended. We only suppose that of the first, whose exports were not kept. |
| 84013 | `ledger.py` takes the tenure that last heard of an acceptance for the last one, and a deposed twin heard late. |
| 84049 | As 85037. |
| 84053 | **A spooled message came again after its release,** flagged. Its reader was starved for 0.55 s, and logged it on waking. That fits the limit of the batch in hand, and the library checks for a silence in each read. But the records cannot show when the read returned. |
| 84072 | A paused twin got a gateway's `Down` that its successor had committed, in place of the library's. |
