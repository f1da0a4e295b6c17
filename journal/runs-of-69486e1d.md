# Every run of the last outside check

[The verdict](../docs/results/promises/69486e1d.md) rests on those of d014094f and 69486e1d. Between them lie a fix of the proxy, one for single gateways, and one of the order of a library's last copies. The machine's load average was 100 to 330 on 32 cores, so no time here is a measurement. Each site had cores of its own, which it shared only with work of the lowest priority, and with sites that were waiting for their peers' timers.

## Overlapping faults on d014094f

Seeds 85000 to 85299 had 7,172 faults, 3.5 million SACKed messages, 2.4 million accepted sends and 1,350 spools. 63 had one instance, 109 twins, 68 workers and 60 relays; 69 had etcd, and 45 a spare. Two runs shared each core.
`ledger.py` found nothing. `check.cc` failed five, and we changed neither judge.

| seed | finding | what the records show |
| --- | --- | --- |
| 85013 | `send_listed_twice` × 5 | A worker read the notices from a spool, and that lineage ended before any release. Their writer then got them, flagged. P38 allows that. |
| 85036 | `out_reordered` × 40, `send_listed_twice` × 15 | A worker that woke took the `Resumed` of ended lineages, and we take it that this upset the checker's order of generations. All 7,970 received sends are in their processes' order. The notices came again, flagged, after a commit that was not accepted. |
| 85037, 85182 | `out_lost_told` × 4 and × 3 | The library gave the notices, which need no commit, just before a deposition. The checker drops them with the commit. **A program that discards all at `Deposed` would lose them,** so the guide now says to keep them. |
| 85277 | `out_never_accepted` × 143 | The notices waited for the seal, and the worker was stopped 3 s before that. It had taken that association's `Down` before the `Lost`, so it had no warning. P36 admits this. |

Eight more, 85500 to 85507, also wiped the arbiter, and passed. Of the 19 scripts of `--sealing`, from 85400, **"twenty boots" failed:** the owner got 25 notices from its library, and again from the spools of the four oldest lineages. It had never slept, so that is a known issue and not the limit.

## Overlapping faults on 69486e1d

Seeds 86000 to 86199 had 4,777 faults. `ledger.py` found nothing, and `check.cc` failed three.

| seed | finding | what the records show |
| --- | --- | --- |
| 86000 | `out_never_accepted` × 5 | It looks like 85277: the worker had taken that `Down` before the `Lost`, and was killed later. We did not check that the seal came after that. |
| 86140 | `accepted_commit_undone`, `in_sacked_lost_silently` × 2, `out_phantom` × 28 | The checker took a worker's 26 accepted commits for undone, since no successor was shown their checkpoint. But their sends left, and their two messages were read once and never again, so they stood. We take it that no checkpoint was stored: the only lasting association came 4 ms before the deposition. |
| 86164 | `in_duplicate` × 115 | A twin on a deaf machine read them, and its commit was never accepted. The other twin got them, flagged, and the first then got `Lost`. `types.h` says that only an accepted commit is sure. |

"Twenty boots" failed again among the scripts from 86400, with 15 notices. Of 30 [scripts for the last copies](breaking-the-release.md#the-last-copies), from 86500, 18 had a `damaged` spool. One of those had the first of that entry's false alarms, and 86516 the second.

## Scenarios on those two

Runs whose names end in `-rated` had the peers and sizes of the rated load too.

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
| spool-8500 | d014094f | 10 | 1,397,210 | 483 | pass |  |
| upgrade-spool-8500 | d014094f with 8d79fdb8 | 10 | 1,609,334 | 533 | pass |  |
| adoption-shards-8500 `seconds=50` | d014094f | 16 | 808,623 | 1,029 | pass |  |
| last-copy-8500 | d014094f | 4 | 571,843 | 950 | pass |  |
| upgrade-resume-8500 | d014094f with 8d79fdb8 | 1 | 589,007 | 1,001 | pass |  |
| exec-8500 `seconds=45` | d014094f | 14 | 579,911 | 1,740 | pass |  |
| exec-twins-8500 `seconds=18` | d014094f | 7 | 223,808 | 758 | pass |  |
| going-dark-8500 `seconds=40` | d014094f | 6 | 654,871 | 746 | pass |  |
| clock-behind-8500 | d014094f | 2 | 219,130 | 125 | pass |  |
| slow-handshakes-8500 `seconds=18` | d014094f | 3 | 118,563 | 772 | pass |  |
| idle-8500 `seconds=18` | d014094f | 4 | 1,104 | 780 | pass |  |
| role-hook-8500 | d014094f | 5 | 255,459 | 158 | pass |  |
| rated-8500 `seconds=60` | d014094f | 19 | 3,753,797 | 772 | pass |  |
| export-8500 | d014094f | 3 | 396,675 | 1,034 | pass |  |
| calm-8500 | d014094f | 1 | 296,052 | 36 | pass |  |
| hung-shards-8500 | d014094f | 6 | 301,364 | 778 | pass |  |
| refusals-8500 | d014094f | 4 | 260,191 | 127 | pass |  |
| factory-timers-8500 | d014094f | 1 | 195,505 | 17,411 | **fail** | stall × 1 |
| narrow-way-8500 | d014094f | 2 | 357,601 | 1,212 | pass |  |
| frozen-etcd-8500 | d014094f | 2 | 111,549 | 123 | pass |  |
| strangers-8500 | d014094f | 3 | 402,872 | 143 | pass |  |
| stale-watcher-8500 | d014094f | 6 | 430,875 | 578 | pass |  |
| moved-arbiter-refusing-8500 | d014094f | 1 | 178,775 | 1,092 | pass |  |
| rated-twins-8500 `seconds=30` | d014094f | 11 | 1,812,181 | 447 | pass |  |
| rated-shards-8500 `seconds=30` | d014094f | 10 | 1,873,896 | 571 | pass |  |
| upgrade-rated-8500 `rate=30000` | d014094f with 8d79fdb8 | 18 | 3,601,247 | 896 | pass |  |
| failsafe-8500 | d014094f | 5 | 551,434 | 1,235 | pass |  |
| close-plain-8500 `seconds=18` | d014094f | 11 | 309,927 | 848 | pass |  |
| close-adoption-8500 `seconds=18` | d014094f | 11 | 310,666 | 1,277 | pass |  |
| workers-rated-8500 `seconds=40` `rate=30000` | d014094f | 26 | 2,394,438 | 522 | pass |  |
| clocks-8500 `seconds=18` | d014094f | 6 | 306,123 | 131 | pass |  |
| time-namespace-8500 `seconds=18` | d014094f | 7 | 304,424 | 140 | pass |  |
| rings-8500 `seconds=18` | d014094f | 7 | 304,839 | 639 | pass |  |
| just-protected-8500 `seconds=18` | d014094f | 6 | 332,339 | 319 | pass |  |
| half-dead-8500 `seconds=18` | d014094f | 4 | 294,329 | 654 | pass |  |
| lossy-peers-8500 `seconds=18` | d014094f | 9 | 292,895 | 972 | pass |  |
| multihomed-8500 `seconds=18` | d014094f | 5 | 291,177 | 1,658 | **fail** | abort_from_peer × 4, association_failed × 2 |
| cuts-8500 `seconds=18` | d014094f | 5 | 307,955 | 816 | pass |  |
| cuts-twins-8500 `seconds=18` | d014094f | 5 | 346,981 | 775 | pass |  |
| nat-8500 `seconds=18` | d014094f | 7 | 310,419 | 308 | pass |  |
| overload-8500 | d014094f | 4 | 3,618,157 | 562 | pass |  |
| firewalls-8500 `seconds=18` | d014094f | 6 | 287,940 | 1,066 | pass |  |
| two-networks-8500 `seconds=18` | d014094f | 4 | 295,934 | 855 | **fail** | abort_from_peer × 3, association_failed × 1 |
| twins-cables-8500 `seconds=18` | d014094f | 7 | 333,521 | 1,002 | pass |  |
| restarts-8500 `seconds=18` | d014094f | 13 | 290,886 | 1,073 | pass |  |
| connects-8500 `seconds=18` | d014094f | 10 | 301,065 | 356 | pass |  |
| roll-8500 | d014094f | 4 | 347,180 | 409 | pass |  |
| reload-8500 | d014094f | 5 | 401,971 | 153 | pass |  |
| slowed-link-8500 | d014094f | 1 | 141,219 | 2,244 | **fail** | healthy_standby_dropped × 1 |
| large-8500 `seconds=18` | d014094f | 7 | 152,495 | 303 | pass |  |
| wraps-8500 `seconds=18` | d014094f | 9 | 1,098,181 | 955 | pass |  |
| rated-holding-8500 | d014094f | 3 | 3,627,404 | 766 | pass |  |
| exec-hot-8500 `seconds=18` | d014094f | 6 | 227,374 | 872 | pass |  |
| exec-hurried-8500 `seconds=18` | d014094f | 7 | 220,697 | 841 | pass |  |
| exec-mapped-8500 `seconds=18` | d014094f | 3 | 229,967 | 4,437 | **fail** | stall × 2 |
| exec-ledger-8500 `seconds=18` | d014094f | 7 | 58,424 | 843 | pass |  |
| impostor-8500 | d014094f | 4 | 498,883 | 148 | pass |  |
| old-arbiter-8500 | d014094f | 5 | 600,166 | 310 | pass |  |
| late-spare-8500 | d014094f | 1 | 80,437 | 125 | pass |  |
| block-8500 | d014094f | 6 | 124,072 | 1,180 | pass |  |
| chaos-8500 `seconds=18` | d014094f | 4 | 115,419 | 3,432 | pass |  |
| chaos-twins-8500 `seconds=18` | d014094f | 4 | 128,728 | 3,554 | pass |  |
| lone-power-8500 `seconds=18` | d014094f | 1 | 86,162 | 136 | pass |  |
| addresses-on-2-8500 | d014094f | 4 | 6,490,620 | 1,462 | pass |  |
| slow-disks-rejoin-8500 | d014094f | 1 | 155,453 | 860 | pass |  |
| notices-8500 | d014094f | 7 | 187,699 | 5,032 | pass |  |
| site-stop-8500 | d014094f | 5 | 90,314 | 1,078 | pass |  |
| exposed-8500 | d014094f | 5 | 792,412 | 1,073 | pass |  |
| stop-and-fail-8500 | d014094f | 6 | 332,084 | 989 | pass |  |
| retune-8500 | d014094f | 7 | 697,654 | 2,461 | pass |  |
| flood-8500 | d014094f | 7 | 677,931 | 1,748 | pass |  |
| export-and-remove-8500 | d014094f | 1 | 158,963 | 169 | pass |  |
| new-card-8500 | d014094f | 7 | 675,524 | 801 | pass |  |
| hostile-8500 | d014094f | 6 | 707,665 | 136 | pass |  |
| put-back-quiet-8500 | d014094f | 8 | 57,971 | 122 | pass |  |
| dials-8500 | d014094f | 6 | 377,735 | 142 | pass |  |
| plain-shards-8500 `seconds=18` | d014094f | 5 | 339,757 | 824 | pass |  |
| apart-8500 | d014094f | 14 | 1,224,605 | 533 | pass |  |
| nearly-at-once-8500 | d014094f | 6 | 404,696 | 175 | pass |  |
| no-fallback-8500 | d014094f | 6 | 418,589 | 815 | pass |  |
| intruder-8500 | d014094f | 2 | 138,316 | 45 | pass |  |
| choked-link-8500 | d014094f | 1 | 34,197 | 6,802 | **fail** | abort_from_peer × 1, association_failed × 1, stall × 1 |
| shadowing-shards-8500 `seconds=18` | d014094f | 6 | 297,924 | 380 | pass |  |
| twins-shards-8500 `seconds=18` | d014094f | 8 | 291,752 | 388 | pass |  |
| addresses-on-4-8500 | d014094f | 4 | 6,486,870 | 2,183 | pass |  |
| workers-shards-8500 `seconds=18` | d014094f | 12 | 286,715 | 192 | pass |  |
| multihomed-shards-8500 `seconds=18` | d014094f | 6 | 387,661 | 1,673 | pass |  |
| adoption-memory-8500 `seconds=18` | d014094f | 5 | 319,672 | 1,025 | pass |  |
| twins-memory-8500 `seconds=18` | d014094f | 9 | 304,604 | 323 | pass |  |
| just-protected-memory-8500 `seconds=18` | d014094f | 6 | 321,358 | 320 | pass |  |
| large-shards-8500 `seconds=18` | d014094f | 7 | 152,351 | 208 | pass |  |
| no-fence-8500 `seconds=18` | d014094f | 7 | 320,272 | 731 | pass |  |
| threads-8500 | d014094f | 20 | 1,520,667 | 1,552 | pass |  |
| resume-8500 `seconds=18` | d014094f | 1 | 579,929 | 165 | pass |  |
| at-once-always-8500 `seconds=18` | d014094f | 4 | 312,701 | 1,005 | pass |  |
| admitted-8500 `seconds=18` | d014094f | 2 | 475,607 | 985 | **fail** | spool_damaged × 1, waited_in_vain × 1 |
| both-stop-8500 `seconds=18` | d014094f | 1 | 582,498 | 820 | pass |  |
| put-back-8500 `seconds=18` | d014094f | 3 | 349,658 | 301 | pass |  |
| put-back-twins-8500 `seconds=18` | d014094f | 3 | 348,672 | 507 | **fail** | spool_damaged × 1 |
| moved-arbiter-alone-8500 | d014094f | 1 | 651,298 | 183 | pass |  |
| lossy-link-8500 | d014094f | 12 | 1,501,301 | 142 | pass |  |
| long-pauses-8500 | d014094f | 6 | 1,680,816 | 382 | pass |  |
| wraps-shards-8500 `seconds=18` | d014094f | 9 | 1,104,277 | 629 | pass |  |
| lossy-port-8500 | d014094f | 8 | 1,549,846 | 3,185 | **fail** | capture_incomplete × 1, stall × 1 |
| rated-memory-8500 `seconds=30` | d014094f | 10 | 1,847,912 | 567 | pass |  |
| no-arbiter-disk-8500 | d014094f | 5 | 1,079,824 | 1,090 | pass |  |
| at-once-rated-8500 `rate=30000` | d014094f | 2 | 646,011 | 1,036 | pass |  |
| block-shards-8500 | d014094f | 6 | 128,503 | 1,085 | pass |  |
| chaos-memory-8500 `seconds=18` | d014094f | 4 | 113,921 | 3,456 | pass |  |
| deaf-8500 | d014094f | 10 | 1,841,939 | 1,134 | pass |  |
| holding-8500 | d014094f | 6 | 1,174,817 | 786 | **fail** | healthy_standby_dropped × 4 |
| site-stop-memory-8500 | d014094f | 5 | 96,403 | 935 | pass |  |
| no-arbiter-both-8500 | d014094f | 2 | 1,294,845 | 990 | pass |  |
| stop-and-fail-memory-8500 | d014094f | 6 | 272,590 | 1,021 | pass |  |
| relays-rated-8500 `seconds=40` `rate=30000` | d014094f | 26 | 2,377,509 | 1,545 | pass |  |
| lone-disk-8500 | d014094f | 7 | 1,004,589 | 1,400 | pass |  |
| at-once-memory-8500 | d014094f | 2 | 175,738 | 204 | pass |  |
| upgrade-8600 | 69486e1d with 8d79fdb8 | 18 | 872,237 | 618 | pass |  |
| adoption-8600 `seconds=50` | 69486e1d | 17 | 818,900 | 1,160 | pass |  |
| twins-8600 `seconds=30` | 69486e1d | 16 | 491,136 | 338 | pass |  |
| relays-shards-8600 `seconds=20` | 69486e1d | 11 | 335,739 | 158 | pass |  |
| exec-8600 `seconds=20` | 69486e1d | 6 | 252,477 | 1,192 | pass |  |
| at-once-8600 | 69486e1d | 2 | 168,102 | 918 | pass |  |

| run | what the records show |
| --- | --- |
| `multihomed`, `two-networks` | A carrier peer began a graceful close while our last DATA was on a path that had failed, and gave up within 0.6 s. |
| `holding` | The burst of 400 MB on 1 Gbit/s cost the standby for 0.5 to 1.1 s, before four of six faults. We did not try 8d79fdb8 on the same cores, so it may be a regression. |
| `slowed-link` | The standby was dropped once, for 4 s. |
| `exec-mapped` | The program fell behind before any fault, since each of its sends waits for the pair. |
| `admitted` | A spool was called `damaged` after a crash that left a WAL unfinished, and no message was missing. We did not trace that. The script also missed one admission. |
| `put-back-twins` | The WAL that was put back had been copied while it was written. The gateway called it damaged, and the rig's own look found no hole. The script destroys messages on purpose, and their loss was told. |
| `lossy-port` | Besides the known stall, the capture dropped packets. |

`proxied.py` passed with the seeds 8500 and 8501 on d014094f, 8502 and 8503 on a9be1ab4, and 8600 on 69486e1d. The odd ones ran over IP.

**Not played on either commit:** `disks`, `stutter`, `latent`, `corruption`, `hiccup`, `slow-disk`, `closed-windows`, `little-memory`, `neighbours`, `overloaded-link`, `large-little-memory`, `spool-twins`, `spool-remote-twins`, `spool-read`, `spool-copied`, `resume-both`, `long-stop`, `bad-disk-both`, `joins-a-backlog`, `slow-disks-both`, `slips`, `flood-shards`, `large-little-memory-shards`, `holding-shards`, `hostile-shards`, `spool-shards`, `resume-shards`, `at-once-shards`, `spool-memory`, `spool-twins-memory`, `resume-memory`, `last-copy-memory`, `admitted-memory`, `both-stop-memory`, `long-stop-memory`, `slips-memory`, `disks-refusing`, `resume-both-refusing`, `lone-disk-refusing`, `no-arbiter-disk-refusing`, `no-arbiter-both-refusing`, `bad-disk-both-refusing`, `moved-arbiter-alone-refusing`.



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
