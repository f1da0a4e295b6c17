# What the data path must hold, and whether it does

The pair rolls from 8d79fdb8 under load, the sanitizers have found one overflow, and 30 minutes with every core busy had no takeover.
**A real-time neighbour on one core can cause one.** The workloads ran only at a twentieth of their scale, where some miss their limits of time. The mutants have not all run, and the known stalls remain.

Only three small mends have changed the product since d014094f. Throughout, the machine had about four times as much work as cores, and builds of low priority shared the cores of each long run. So no time here is a measurement.

## No needless takeover

Both gateways and the rig share four cores, with 2,000 associations, 15,000 messages/s each way, and `tuned` and `carrier` peers, of which one in twenty is usrsctp.
For *every core* an ordinary busy loop is bound to each. For *one core* a `SCHED_FIFO` loop above the gateway's priority has one.

| neighbour | build, seed | seconds | changes of primary | outcome |
| --- | --- | --- | --- | --- |
| every core | just before 0e21953c, 681 | 480 | 0 | **Failed.** The disk that both WALs shared stood still for 3 s. A message waited 3.4 s, and a lean peer ended one association. The later runs have their WALs in memory. |
| every core | 312ad1af, 685 | 450 | 0 | Passed; the worst wait was 951 ms. |
| every core | 66e1f02e, 687 | 240 | 0 | Passed; 491 ms. |
| every core | d014094f, 688 | 640 | 0 | Passed; 572 ms. |
| one core | 0e21953c, 682 | 300 | **1** | **Failed.** The primary found itself starved and switched over, though its mate had the same cores. The shared disk also made a message wait 3.3 s. |
| one core | 66e1f02e, 686 | 300 of 500 | 0 | We stopped it, because its loop was stalling other pairs. |

Seed 683 never began, on a build with stale objects, and we withdrew 684 for that reason. So the 30 minutes are four runs on four builds, and not one.
The stalls of those other pairs are a bug of ours: [a move into huge pages waits for the neighbour's core](huge-pages.md#beside-a-real-time-neighbour). **That half is missed** with 5,000 associations or a heavy load.

## One thread and several

**The workloads,** all 36, on d014094f with `--scale 0.05 --cores 0`. Four or five ran at once on four cores. None lost, repeated or reordered a message, or ended an association that it should have kept.

| settings | passed | failed by a wait or a p99 | failed by one change of primary too many |
| --- | --- | --- | --- |
| `threads=1` | 25 | `shadowing`, `switchover`, `surge`, `rated`, `proxy`, `proxy-rated`, `many-associations`, `ten-pairs` | `two-networks`, `two-sites`, `lossy-link` |
| `threads=4`, `always_parallel=true` | 32 | `switchover`, `rated`, `proxy-rated`, `ten-pairs` | |

We had kept no logs of the three. `two-networks` and `two-sites` ran once more, two at a time and with logs, and passed. So the cause is not known. On 66e1f02e, with four threads, 32 of 35 passed, and `switchover`, `rated` and `proxy-rated` were late.
**That every workload passes at its full scale is not shown.**

**The simulator** is swept with and without `--shards` by `tools/sweep_seeds.py`. Its one stall that only shards had is [mended](sending-as-the-mate.md).

**ThreadSanitizer.** `ctest -R '^threads$'` passed on d014094f, in one run.

## AddressSanitizer and UndefinedBehaviorSanitizer

**They found one bug, which is mended.** A single gateway's `confirmed_at()` is `kNever`, and `Barrier::Pass` notes a refusal at that time. `ForgetRefusals` adds 4 s to it, which overflows.
In an ordinary build the sum wrapped, so that the refusal was forgotten at once, and a late one could end the retry's association. A pair is not concerned. The refusal is now noted at the time of the turn: `RefusedInitOfASingleGateway.*`.
The build is 0e21953c, unless a row says otherwise.

| what | outcome |
| --- | --- |
| 2,739 unit tests of `base`, `wire`, `flow`, `health`, `aside`, `replication`, `transport`, `proxy`, `replay`, `sctp`, `exec_sidecar`, `mailbox`, `node` and `pair` | Passed. |
| 400 seeds from 7100000 with `--shards`, and 400 from 7110000 without | Passed. |
| With `--shards`, 60 seeds of `proxy`, and 40 each of `spools`, `spares`, `crews`, `relays`, `storms`, `medley`, `disks` and `rejoin` | 379 passed. `disks` 7120010 is killed after 30 s of processor time. It passes in 2 s in an ordinary build. |
| 14 drills of `tests/drills`, with `threads=4` and `always_parallel=true`; and `drills/proxy`, `workers` and `io_threads` as they are | Passed. |
| `exec_fence`, `client_sockets`, `exec_sockets/tools`, `exec_pair/start` and `exec_pair/commits` | Passed. `exec_pair/receipts` was cut off by our limit of time. `drills/exec` lacked a program that the target `programs` now builds. |
| d014094f, from seed 7200000: 40 seeds and 10 of `proxy` with `--shards`, and 10 of `spools` | 59 passed. **`proxy` 7200004 shows the overflow.** |
| d014094f: the drills `power-off`, `proxy` and `workers`, with four threads | No report, and nothing lost. **All three failed** by waits of 7 to 12 s: we had put them on two cores together. |

The other tests of `hitless exec`, and those of `host`, `cli` and `operations`, have not run under them.

## A pair rolls from 8d79fdb8 under load

`hitless-drill --upgrade-from`, to d014094f, goes half-way, back, and then all the way. **Held** in both runs.

| load | worst wait | |
| --- | --- | --- |
| 1,000 associations of usrsctp, 15,000 messages/s each way; seed 6801 | 776 ms | |
| the rated load, mostly from lean peers; seed 6802 | 139 ms | The judge noted one change of primary that no step explains. Both gateways and the rig shared four cores. |

Two earlier attempts were refused at the start, since that workload does not allow `--lean`.

## The known stalls

None is gone. These are seeds from 1 on 66e1f02e, without and with `--shards`. A run ends at its first stall of 3 s, so the longest says little.

| `hitless-sim` | seeds | failed | longest stall, s |
| --- | --- | --- | --- |
| `--stall crowd` | 8 | 8, 8 | 5.0, 4.1 |
| `--stall burst` | 6 | 6, 6 | 3.3, 3.3 |
| `--stall full-core` | 6 | 6, 6 | 3.0, 3.1 |
| `--stall thin-link` | 40 | 14, 13 | 3.6, 3.4 |
| `--class chokes` | 50 | 5, 2 | 3.2, 4.0 |
| `--class slow-cores` | 60 | 13, 6, by packets that wait beyond the peers' timers | 1.6, 2.2 |
| `--class storms` | 40 | 0, 0 | 1.0, 1.4 |

In a sweep of 0e21953c, `slow-cores` also had one stall, two timeouts and one dropped standby in about 450 seeds.
With real programs, 20,000 associations on two cores bore a power cut at 400,000 messages/s with a longest gap of 720 ms, in one run. [On half a core, associations still end](repeats-in-an-overload.md#half-a-core-measured-again). The real burst of 1 GB was not run again.

## The mutants

There were 367 at 0e21953c, and the seal, the receipts, the proxy, the shards and the flow policy each have some. `make mutants` would have taken many hours of this machine.
So a script compiled only the planted file, without optimisation, and ran first the cases whose names or commits were nearest to the mutant's. It did not check that a failing case passes without the bug, and it ignored warnings.

**308 were caught, 26 are unsettled, and 33 did not run,** most of them in headers. That count includes these, which we mended.

| mutant | why it got through | now |
| --- | --- | --- |
| `answer-overtakes-its-entry` | The library puts a change ahead of the messages that it still has, and the test read only at the end. | A test that reads in each turn. |
| `fence-lets-input-be-taken-ahead` | The test stops the sidecar, which holds up every trapped read anyway. | A unit test of the fence is named in its place. |
| `spool-follows-its-remains` | It seems that the mate's copy mended the spool. | A test with one copy. |
| `former-store-makes-a-spool-exact` | The test of whole nodes that is about it passes with the bug. | A unit test of the rule is named in its place. |
| `wal-is-not-synced` | The unit test caught it. The drill cannot, probably because a direct write has reached its loop device without a sync. | Only the unit test is named. |

Three more are aimed anew, and have not run since. `finish-consumes-what-is-kept` and `spool-is-discarded-for-a-partial-copy` no longer compiled, which `mutants.fit` cannot see. `exec-repeats-a-request-unmarked` was in a path that its test no longer takes.
The new `list-leaves-from-a-primary-that-was-never-answered` has not been planted either.

The *unsettled* ones are those three, and the following. Their likeliest cases passed, or the script's time or link gave out, and the rest of the suite did not run. `lineage-takes-a-forgotten-name` did pass all of `pair`. **Some of them are real gaps.**

`single-gateway-resumes-the-wal-of-a-pair`, `exec-discards-a-passed-request-at-a-close`, `filling-wal-has-no-veto`, `first-answer-clears-a-machine-in-doubt`, `port-that-one-mate-never-reached-passes`, `admission-is-not-noted`, `never-sent-though-a-wal-may-revive-it`, `successor-forgets-the-waiver`, `restores-on-an-old-agreement`, `single-gateway-outstays-its-lineage`, `lineage-takes-the-next-epoch`, `failsafe-mode-is-entered-for-a-predecessor`, `standby-is-demoted-into-a-later-epoch`, `answer-over-the-link-proves-the-port`, `full-disk-takes-the-stock`, `wal-is-resumed-by-any-store`, `exec-forgets-a-close`, `exec-goes-on-without-first-writes-that-found-no-room`, `exec-discards-behind-a-wrapper`, `resumed-lineage-is-exact`, `deposed-node-discards-its-copy`, `lineage-takes-a-forgotten-name`, `stopping-primary-leaves-without-its-wal`.

Not run: `old-pass-counts-for-ever`, `late-node-counts-its-unread-answers-as-lost`, `late-primary-hides-its-share-of-loss`, `wal-stops-when-gating-begins`, `knock-ends-failsafe-mode`, `failsafe-mode-ends-with-any-death-notice`, `displaced-node-keeps-its-role`, `commit-frees-its-messages-before-it-is-replicated`, `exec-reserve-stays-shut`, `voucher-counts-against-an-earlier-seat`, `stale-seat-goes-unnoticed`, `answer-goes-to-the-first-worker`, `lasting-diversion-passes-for-protection`, `stubborn-hole-is-reported-at-every-packet`, `silent-peer-is-not-reassured`, `timers-ignore-our-own-lateness`, `inits-overtake-cookies`, `client-cursor-skips-taking`, `spool-hides-its-damage`, `damaged-exact-copy-hides-the-others`, `partial-spool-passes-for-whole`, `flood-is-offered-as-far-ahead-as-ever`, `wal-counts-its-backlog-without-an-atomic`, `exec-keeps-the-answers-that-it-took-back`, `exec-cuts-an-answer-silently`, `exec-cuts-an-answer-to-a-fast-peer-silently`, `exec-takes-a-listed-address-for-the-peer`, `exec-lets-an-ended-association-take-an-address`, `exec-drops-the-last-copy`, `exec-withholds-no-backlog`, `long-silent-member-trusts-the-arbiter`, `empty-allow-list-admits-everyone`, `held-payload-is-not-checked`.
