# The passes of outside tests

Each pass is a fresh look at the real programs, by a tester that has seen neither the developers' logs nor their views. No pass has yet come back empty. Every find below repeated, and all but one passed with its trigger left out; that control did not finish.

| commit | part | lost or repeated | other wrong answers | dropped calls, hangs | stalls, protection | left open |
| --- | --- | --- | --- | --- | --- | --- |
| c1eee994 | the core, with the record checked against every promise | 3 | 0 | 1 | 3 | one, and parts of two |
| c1eee994 | the clients, `hitless exec` and Go | 5 | 3 | 5 | 0 | 1 |
| c1eee994 | the operator's tools | 0 | 4 | 4 | 2 | parts of three |
| f921df84 | the fixes of disks | 0 | 2 | 1 | 0 | 0 |
| 4afa5452 | the fixes of the libraries | 1 | 1 | 2 | 0 | part of one |
| 72a11fec | the fixes of `hitless exec` | 4 | 1 | 2 | 0 | part of one |
| 9c800170 | the fixes of the verdict and of steering | 0 | 0 | 0 | 3 | 0 |
| 8296f342 | the fixes of the commands | 1 | 3 | 2 | 0 | 1 |
| 8296f342 | the fixes of lineages and spares | 1 | 0 | 2 | 1 | 4 |
| fd0c6cd3 | the core and its disks, with the record checked against every promise | 8 | 1 | 0 | 0 | part of one |
| fd0c6cd3 | the libraries and `hitless exec` | 5 | 7 | 1 | 1 | 1 |
| fd0c6cd3 | the operator's tools | 3 | 4 | 4 | 0 | see the leads |
| e7b3236f | the second fixes of the libraries | 2 | 3 | 1 | 2 | 1, as a cost |
| e7b3236f | the parity, and the check of removals | 3 | 2 | 1 | 2 | one, and part of one |
| b18f6c8f | the second fixes of lineages, and of the commands | 1 | 6 | 3 | 0 | one, and parts of two |
| 72146a9c | the second fixes of `hitless exec`, and of steering | 1 | 3 | 3 | 2 | see below |
| 5876588a | the core at the rated load, Linux peers and NATs, with the record checked against every promise | 1 | 0 | 3 | 1 | parts of two |
| 5876588a | the libraries and `hitless exec` | 2 | 1 | 2 | 1 | one, and parts of four |
| 5876588a | the operator's tools, packages and certificates | 4 | 2 | 0 | 0 | part of one |
| 431a87d1 | the third fixes of lineages and disks | 4 | 1 | 0 | 0 | part of one |
| 5285b57c | the third fixes of the libraries and the commands | 4 | 0 | 3 | 1 | two, and parts of two |
| 5f493286 | the third fixes of `hitless exec` | 2 | 3 | 2 | 1 | 3 |
| d9e55dcd | the fixes of SCTP and NATs | 0 | 0 | 3 | 0 | 3 |
| 94afda06 | the mends of those finds, thinly | 0 | 0 | 0 | 1 | 1, as a cost |

## What the fixes broke

The last column says what was open when that pass's finds had been worked on. Most of the 27 finds of the six passes up to 8296f342 were made by the fixes themselves, and so were about two thirds of the 35 of the last four.

Three fixes were taken back in 1a124b92, because what they broke was worse: the rule for [a choked link](bug-choked-link-stalls-the-peers.md), [the trial of the steering hook](bug-steering-hook-is-trusted.md), and [an exit status for partial protection](bug-plain-protected.md).

The commits from 8803fe85 on that mend those finds have been run only against the finds' own scripts. Nor have these had a pass: fe5f6523 (the instances' reports), ade31004, dc92ba13, and what de65e697 and the three before it do for NATs, flapping faults, handshakes and closes.

Eight of the 24 finds of the four passes from 431a87d1 on were made by the fixes, and one of those [destroyed messages](bug-export-revives-messages.md). Most of the others showed a fix to be incomplete. The find at 94afda06 was made by a fix too. No pass has run df625f13, ac0925a7, or the cases of 5df6d8bc and 2b8cd2e3.

## The procedures that held

The pass over the operator's tools at 5876588a ran these by the manual, under light traffic:

- renumbering of both sides, of one, with shadowing, and to a private subnet;
- the renewal of the applications' and etcd's certificates;
- the backup and restore of an etcd of one member, with two pairs;
- `dpkg -i` and `-P` in an overlay, and the gateway's unit under systemd in namespaces;
- the shipped rules in Prometheus, with a dead etcd, a dead or hung application, a cut link and hung disks;
- 355 random steps of upgrades, returns and faults, and 81 variants of the files that operators write.

Its finds there are [mended](bug-commands-answer-too-soon.md). It did not try an etcd of three members, the arbiter's unit, BGP or every alert.

## The project's own runs

```sh
tests/promises/run.py . OUT upgrade --old CHECKOUT_OF_c1eee994 --seed 270109       # at 71d40693
tests/promises/run.py . OUT resume --set associations=400 --seed 270109            # at 71d40693
tests/promises/run.py . OUT workers relays exec exec-twins spool chaos --set seconds=40 --seed 270109   # at 093d8e77
```

All passed but `exec`, where one peer's messages waited 3.3 s in `deaf_peer end_program crash`. c1eee994 passed with that seed, but has the same stall: four of that fault in a row gave 3.0 s there and 3.3 s here, and on both the script waited in vain for the program to catch up.
`resume` had no message missing after 62 s of quiet. That is one run, so the 209 that an earlier one missed after 4 s are still not proved to have been only late.

These ran side by side at cf82e116, on a host that stopped them now and then:

```sh
tests/promises/run.py . OUT addresses-on-2 addresses-on-4 --seed 270110
tests/promises/run.py . OUT upgrade put-back --old CHECKOUT_OF_c1eee994 --seed 270110
tests/promises/run.py . OUT slow-handshakes --seed 2
python3 drill/exec_bench/bench.py build/bin guide --seconds 70 rate:30000 restart:30000:200 kill:30000:200
```

All passed but `put-back`, whose [copy of a WAL had a hole](bug-running-wal-is-copied-with-a-hole.md). osmo-stp carried 30,000 messages/s through its 400 ends, with none lost, repeated or set aside, and a longest wait of 1.3 s.

These passed at 94afda06, but for the last, which passed at 2827ff5f. The first is a roll from c1eee994 at the rated load.

```sh
tests/promises/run.py . OUT upgrade --old CHECKOUT_OF_c1eee994 --seed 270111 --set associations=2000 --set peers=60 --set rate=30000 --set size=250
tests/promises/run.py . OUT rated put-back workers chaos --seed 270111 --set seconds=40
HITLESS_EARLIER=HITLESS_OF_d15bcc54:HITLESS_OF_c1eee994 pytest tests/operations/test_upgrades.py
```

At 2827ff5f, `tests/client/test_examples.py` also passed with the examples and libraries of d15bcc54 and of c1eee994 in place of ours, and `test_relay_example.py` with the latter's.

At 71d40693 the simulator passed 200 fresh seeds of each of its 29 classes, with and without `--shards`: 11,600 in all, from 2701100000 in steps of 10,000.
It then ran 50,525 seeds at fd0c6cd3 and 58,175 at e64fe510, half with `--shards`, in runs of 250 from 2702100000 in steps of 1,000. `storms`, `surges` and `swarm` had runs of 25. Four failed:

```sh
hitless-sim --class disks --seed 2702224216      # a refusal on a full disk; by reading, the checker's gap
hitless-sim --class verdicts --seed 2702268101   # unprotected 5 s after the repair; also 2702326024
hitless-sim --class verdicts --seed 2702384120   # a sound pair is unprotected while it tests a one-address peer
```

## A sweep of all classes

`tools/sweep_seeds.py` ran 377,338 seeds from 2703000000, half with `--shards`, and gave each class about 910 s of a processor. With those above that is 486,038, and not the million that we wanted.
Of them, 181,804 ran at 5876588a, 75,504 at e9e48c94 and 120,030 at 40c36abc. The last two builds had changes that were not yet committed, such as the narrower excuse for an optional WAL.

| class | seeds | failed | class | seeds | failed |
| --- | --- | --- | --- | --- | --- |
| `bare` | 17,324 | 0 | `relays` | 8,260 | 0 |
| `chokes` | 3,158 | 558 | `resets` | 5,886 | 0 |
| `churn` | 9,958 | 0 | `rollback` | 21,496 | 0 |
| `crews` | 9,272 | 0 | `single` | 20,166 | 0 |
| `cuts` | 26,008 | 1 | `slow-cores` | 3,246 | 376 |
| `disks` | 6,574 | 0 | `spares` | 10,996 | 2 |
| `failsafe` | 5,912 | 0 | `splits` | 27,654 | 0 |
| `guards` | 3,286 | 0 | `spools` | 10,294 | 0 |
| `hitch` | 18,626 | 0 | `stops` | 11,010 | 6 |
| `medley` | 5,222 | 1 | `storms` | 1,654 | 0 |
| `multiple` | 15,188 | 0 | `surges` | 9,164 | 3 |
| `noisy` | 15,594 | 0 | `swarm` | 5,740 | 0 |
| `outage` | 4,654 | 1 | `timers` | 7,828 | 0 |
| `ports` | 10,986 | 0 | `unasked` | 1,040 | 1 |
| `put-back` | 21,612 | 0 | `verdicts` | 7,826 | 3 |
| `races` | 8,946 | 0 | `walls` | 20,574 | 1 |
| `rejoin` | 6,930 | 0 | `workers` | 15,254 | 0 |

Every failure of `chokes` and `slow-cores` is that class's known bug. These are the other 19. Only the seed of `cuts` still fails at b510436b, but a seed can also pass because the dice have shifted.

| class and seed (* with `--shards`) | what it showed | what became of it |
| --- | --- | --- |
| `walls` 2703038288 | A late rejection by a NAT ended an association, with no fault. | mended in 619612a9 |
| `verdicts` 2703221187* | A mute primary gave way, but kept a one-address peer's address. The peer gave up. | mended in eb739ec5 |
| `stops` 2703310516*, 2703272294* | An assertion of the audit failed, and a last machine never served. | mended in 2b8cd2e3 |
| `unasked` 2703091034*, `verdicts` 2703147698* | A sound pair was unprotected over a one-address peer. | b472281d is meant for them |
| `surges` 2703013234, 2703032800, 2703047810* | Sends stalled for 3.0 to 3.6 s. | The first is mended. The stall is still a known issue. |
| `cuts` 2703302763 | A deaf standby took over, and kept the role. | a known issue |
| `spares` 2703141037, 2703301514*; `medley` 2703169601*; `stops` 2703248045*, 2703306335, 2703314425 | With a spare, a spool was not released. In the first it had a gap, and waited ten minutes for a former holder. | a known issue; the other five are not traced |
| `outage` 2703246345* | A lone primary accepted nothing more. | a lead, below |
| `verdicts` 2703251078 | The pair reported loss 5 s after the repair. | not traced |
| `stops` 2703032640* | "A primary serves a copy that lacks what was revealed." With that check skipped, every message came. | a lead, below |

## The rest of the million

Another 589,186 seeds ran at f43a2b83, from 2704000000, without `chokes` and `slow-cores`. Then 138,008 of all classes ran at e6fca6ea, from 2707000000, with the narrower excuses of 67d7e11c. Half had `--shards`. That makes 1,213,232 in all.
A first two minutes on a binary of unknown age are not counted. Its two failures were of the third and fourth kinds below.

| failures | what they showed |
| --- | --- |
| 208 | the known stall of `chokes` |
| 145 | the known bug of `slow-cores` |
| 44 | With a spare, a spool is not released. That is a known issue by its message, but they were not traced one by one. In `spares` 2704070176 the primary asks about spools every second, unlike four others. |
| 13 | `churn` says "protected" 2 s into a fault. By its message, that is the known half-open association. |
| 2 | stalls of 3.0 and 3.1 s under overload (`surges` 2704233504, `slow-cores` 2707098725), taken for the known ones and not traced |
| 1 | new: [a standby that is cut off as it is admitted takes over with too little](bug-admitted-standby-lacks-facts.md) |
| 1 | new: [a sound pair is unprotected while its only peer keeps reconnecting](bug-sound-pair-unprotected.md) |
| 1 | new: [a rejection that waited in a cut link ends an association](bug-late-rejection.md) |
| 1 | new: [a deaf standby that takes over can end an association](bug-deaf-standby-ends-a-call.md) |
| 1 | new: [a peer times out after a power cut in a storm](bug-power-cut-in-a-storm.md) |
| 1 | new: [a lone primary withholds its messages without end](bug-lone-primary-withholds.md) |
| 2 | new: [a spare waits without end for a side that is in use](bug-spare-waits-for-a-side.md) |

## The sanitizers

At f43a2b83, AddressSanitizer and UndefinedBehaviorSanitizer found nothing in the suites `node`, `mailbox`, `sctp`, `pair`, `aside`, `base`, `replication`, `wire`, `replay`, `exec_sidecar` and `sim_world`, or in 16 seeds of each of the simulator's 34 classes.
Two seeds of `unasked` were killed, presumably at the limit of processor time. The tests with real daemons were not run so, and no mutant was planted.

## The scripts of the finds at c1eee994

Every script but those of `hitless exec` was run twice, with the variants that its report names: 71 runs each time, three or four at once on three cores. Status 0 means that the product is right, 1 that the bug shows, and 2 that the setup has failed.

| scripts | 5876588a | 78a3b099 | why |
| --- | --- | --- | --- |
| core-1 to 4, `limit-l5`, `reopen`; disks-2 to 6 and 8; guards-1 to 6; libraries-1 to 8 and 10; operator-1 to 12; record-1 to 5; sctp-1 to 3; the five seeds | 0 | 0 | |
| core-5 | 0 | 1 | One fault of seven stalled for 3.1 s, on a host that ran all other tests too. Two more runs had at most 1.1 s. That is not traced. |
| record-6 | 1 | 0 | Both twins kept the same messages. One run without that proves little. |
| record-7, record-8 | 1 | 1 | They are known issues: no adoption with RFC 9260's timers, and a choked link. |
| record-9 | 1 | 1 | The only copy is destroyed. The application is told of the loss. |
| disks-1, disks-7 | 2 | 2 | They wait in vain for SACKs, since the windows now close before the disk is full. Later runs showed a window of 0 in both. Made to accept that, and with nothing else changed, both exit with 0: no message of 8,147, and none of 1,000, is missing. So do their forms in `tests/disks/`. |
| libraries-9 | 2 | 2 | It wants an `Answered` in one batch with an `Up`, which the fix forbids. Without that step, and with the same verdict, it exits with 0. |

The setup of core-4 had once timed out in 3 runs of 9. It did so in none of 8 here, so that is not traced.

## Leads

- A primary's note covers all that is committed, but a standby is admitted once it has all that output has revealed. By reading, that explains `stops` 2703032640, and might make a sound log look put back. To admit by `Log::released` passed 120,030 seeds no worse, but five tries at a test that fails without it all passed, so it was left out.
- One run with a cut-off primary gave 870 messages of a spool twice to their own reader, at the third `Spooled` of one lineage. That looks like [the reading that broke off](bug-reading-breaks-off.md), but is not traced.
- At f43a2b83, on three cores of a busy host, `spool` with seed 270111 failed because the pair twice said that neither disk could take a WAL. That is not traced.
- `tests/disks/sweep.py` strikes whatever files its site has, but makes no block and sets no message aside.
- At reduced load on a busy host, `exec-mapped` once stalled for 4.2 s, and `twins` once had an ABORT from a peer.
- `fleet reload` fails while an idle spare runs 2.0.0.
- `Scarcity.ReloadThatCannot*` aborts under UBSan, probably because UBSan has no descriptor left: with only one free, it reports a false "invalid vptr" in a program of four lines too.
- At the rated load, with 300 MB held and a power cut, sends once waited 8.5 s.
- The WAL that a return to an earlier version leaves behind may repeat messages, or revive a block.
- At 5876588a, `hitless-sim --class outage --shards --seed 2703246345` fails. At e9e48c94 it leaves a lone primary that accepts nothing: its disk had failed in an outage, its mate is lost, and the arbiter is back older. By reading, output waits for a mark that no restored record can take.
- At about 2b8cd2e3, `hitless-sim --class spares --seed 2703160224` releases no spool in 90 s, though both machines have all of them. That is untraced.
- `tests/promises/run.py . OUT little-memory --seed 192402` twice took 4.1 s to drain, on shared cores. At 5876588a it stalled for 8 and 27 s.
- After etcd is restored from a snapshot older than a pair, `fleet status` omits that pair and exits with 0.
- Two hung disks raise `HitlessUnfit` but not `HitlessWalFailed`, and a backlog that is being worked off is blamed on the link.
- A restarted osmo-stp routed otherwise than its predecessor in two runs of random ASP sessions.
- Loss on a one-address peer's own link was once blamed on the primary.
- With a busy worker and a takeover, one run gave no worker its `Lost` within 60 s. Its logs were not kept.
- By reading, an idle spare says "reloaded" though it then refuses its files.
