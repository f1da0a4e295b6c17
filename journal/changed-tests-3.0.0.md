# The tests that changed for 3.0.0, and their check

Each part of 3.0.0 lists the tests that it changed or deleted. A model that had written none of the changes compared the lists below with the diff from 8d79fdb8, and did the same for `docs/known-issues.md` and `tests/promises/promises.md`.
It read the diffs, and ran only what is named here. It did not check the lists of `hitless exec`: [receipts](changed-tests-3.0.0-receipts.md), [dialects](changed-tests-3.0.0-dialects.md) and [copies](changed-tests-3.0.0-copies.md).

| list | verdict | exceptions |
| --- | --- | --- |
| [seal](changed-tests-3.0.0-seal.md) | True, and stricter: a flagged repeat is now a failure. | The fragments of one message are no longer joined if a machine that was given up has some of them, and no test covers that. The simulator's new checks are also off without `wal.always` or with `wal.optional`, where an export then counts as a delivery. The export was not mended whole: see below. |
| [resumption](changed-tests-3.0.0-resumption.md) | True. The tests demand a cold start, an alarm and every message, and the simulator now forbids a resumption after a boot. | Calls no longer outlast a power cut of both machines, by decision. One pinned seed proves nothing any more: see below. The excuse `rolled_back` is never set, but its branches are still in `tests/sim`. |
| [verdict](changed-tests-3.0.0-verdict.md) | True. `redundant` has the old meaning wherever it replaced `protected`. | The simulator allows an untested check while associations keep ending, which is weaker and is declared. `HitlessUnprotected` no longer fires on an untested check. The seed of the half-open association had been redrawn. |
| [library](changed-tests-3.0.0-library.md) | True. | The simulator lets a release come again once the library has called it failed. That is weaker, and is the guide's rule. The test of outside kills is weaker than the one that it replaced, which is back. |
| [hosts](changed-tests-3.0.0-hosts.md) | True, and as strict. | |
| [format level](changed-tests-3.0.0-format-level.md) | True. What is deleted needed a mate or a library before 2.0.1. | The way back after a whole upgrade is given up, and not replaced. |
| [checker](changed-tests-3.0.0-checker.md) | True. `check.cc` is more lenient in each listed case, and `ledger.py` has only gained findings. | The notice of a send that was rolled back is no longer checked for its stream, or for coming twice. Of the drills on disk, only four still run without adoption. |

## Health and addresses ([checked](breaking-the-data-path.md#the-tests-that-have-changed-since-0b238558))

- **The simulator's kernel now lets a gateway with adoption send from an address that it does not hold** (`tests/sim/site/segment.cc`). It used to drop all but probes. The real sockets allow it, and [DATA now needs it](one-source-address.md).
- `sim.known_bug_takeover_in_a_storm` went from seed 1611, which was redrawn, to 1705. The mutant `any-peer-clears-a-machine-that-was-cut-off` and those of the files that moved to `src/health/` were aimed again, and not run.

## Changes that no list had

- **The simulator's classes now give three seeds in four the shipped settings,** so the other modes have a quarter of their former seeds. We ran 28 classes with `--settings varied` and at least their former counts, 5,602 seeds, and one failed.
  That was `spools` 53, and 2 of 2,000 more did too. The cause was the simulator's application, which forgot an open release at `Lost`, and it is mended. `cuts` plays one pattern for each seed, so it now runs in both ways.
- The three pinned seeds of `tests/drill/test_known_bugs.py` had lost their settings in the same way. They have them again, and pass.
- `test_the_readme_has_a_line_for_each_row_under_the_same_heading` went with the README's copy of the list. That is sound.
- The tests of nodes and pairs run with the shipped modes, and again with the former ones. Eight fixtures keep adoption or `wal.always` off in both runs, as they had it.

## Mended, or only redrawn?

A seed that passes after other changes shows nothing. So we put each fix alone into 8d79fdb8, where the seed fails, and compared the traces.

| seed | 8d79fdb8 with the fix | 3.0.0 without the fix |
| --- | --- | --- |
| `rejoin` 2707092214, the admitted standby | It is alike until the admission, and passes. | **It passes, so no test guards this fix.** |
| `churn` 4924, the half-open association | It is alike until just after the cut, and passes. | It passes. Seed 4172 fails, and has been added. |
| `cuts` 2703302763, the deaf standby | It is alike until just after the cut, and passes. | It passes, but its twin 2704354927 fails. |
| `spares` 2704227911, the spare that waits | It is alike until the wipe, and passes. | Not tried. A unit test plays its history. |

We only read the rest. The late rejection and the sound pair have unit tests. The withholding and the wait of ten minutes are deleted, so those two seeds cannot fail as they did.
The seed of `sim.known_bug_power_cut_in_a_storm` was only redrawn, so its row stays. The checker itself replaced that test with [a weaker one](bug-power-cut-in-a-storm.md), and nobody has checked that or its other additions.

## The known issues

Each row outside `hitless exec` that has gone has a test that shows the mend, or went with a mate of 1.0.0, or has a proof, but for these two. Both are back, with expected failures.

- **An export repeats what a lone primary consumed.** The seal mended the emptied queue, but the export heeds no seal. On the real programs it gave a consumed message from the older copy.
- **Kills at a fixed interval set an innocent message aside.** The proof holds for kills that follow the message. These go on while it is withheld, so a design could tell.

| new limit | does the proof hold? |
| --- | --- |
| A cut-off lone primary goes on beside a new lineage. | Yes. Each side hears the same as if the other were dead. |
| `max_deliveries` can set an innocent message aside. | Yes, in general, with the exception above. |
| A router's refusal shows only at the next trial. | Only for a router that offers neither ADD-PATH nor BMP, which the limit now says. |

## The promises

P121 and P102 are stronger, and P171 to P177 are new. P32, P70 and P114 are weaker, and say so: calls drop after a boot of both machines, a whole upgrade has no way back, and what a machine brings after it was given up is only exported.
P87 is met by never coming. P52 and P149 no longer say that nothing is lost without a contract, or that a relay answers every request, and we left those to the check of `hitless exec`.

## One pool of threads ([checked](breaking-the-data-path.md#the-tests-that-have-changed-since-0b238558))

The threads `shards`, `packets`, `streams` and `clients` became [`pool`](one-pool.md), so the tests that stop them by name changed.

| before | now |
| --- | --- |
| the scenarios `threads` and `hung-shards` stop each of those names | They stop all of `pool`, as often and for as long. |
| `ClaimedQueue.*` | `Pool.WorkerInAStepMakesNoLoopWait`, `Pool.LoopLendsItsPriorityToAWorkerInAStep` |
| `PeerNetworkTest.HangsWhileAPeersQueueIsNotServedAndNoLonger`, `HangThatBeginsJustAfterALookIsFoundAsSoon` | `Pool.StepThatNeverEndsIsAHangThoughOtherWorkersRun`, `Pool.WorkerThatIsCalledAndDoesNotComeHangsAsSoonAsItIsLookedFor`, with the same times |
| `StarvedPacketThread.*`, `GatewayTest.LoopThatWaitsForAHungHelperStillSleeps` | The same limits. They first give the worker a reason to wake, since the loop now sends 50 packets itself. |
| `StreamThreadTest.*` | `LoanTest.*`. A stream is no longer abandoned to its thread: the loop takes it back, and writes the rest. |
| `PacketThreads.AnotherThreadHelpsOnlyWhenAllAreBehindAndTheLeaseHolds` | Gone with that rule. `PacketsWaitWhileALapsedLease...` covers the lease. |

## The last wrong answers ([checked](breaking-the-data-path.md#the-tests-that-have-changed-since-0b238558))

They have [a list of their own](changed-tests-3.0.0-closing.md).

## The proxy ([checked](breaking-the-data-path.md#the-tests-that-have-changed-since-0b238558))

`tests/promises/proxied.py` first excused a killed backend's messages only at the end of each stream. Seed 2 failed on one that a paused primary had never confirmed, while it had got the next.
The rule now reads the wire: a message is excused only if no SACK covered it. So a confirmed one at the end of a stream now counts as lost. The seed's records pass, and the rule finds the SACK for 100 of 100 delivered messages.

## Runs in the mailbox ([checked](breaking-the-data-path.md#the-tests-that-have-changed-since-0b238558))

| before | now |
| --- | --- |
| `AsideAndModel.*` | `DeliveriesAndModel.*`, the same comparison for the container that has replaced it |
| the mutant `message-overtakes-a-notice-in-its-frames` | Gone with the two lists of frames. `notice-goes-to-the-first-worker-too` is new. |
| the fixture `interrupt` of `test_interruptions.py` raises in `from_native` | It raises in `all_from_native`, at the same moment. |
| `LoanTest` reads `Send` frames of consecutive numbers | They skip a number, since the reader would otherwise gather them into one. |

## The standby's forks and the takeover ([checked](breaking-the-data-path.md#the-tests-that-have-changed-since-0b238558))

| before | now |
| --- | --- |
| `sim.known_bug_takeover_in_a_storm` | Gone: neither its seed nor 480 others stall for over 1.3 s. The row of the known issues stays. |
| `Pacer.LetsOnlyImagesKeepPaceWithAHeavyLog` | Gone with that rule. |
| `Snapshots.*` and the hostile peers refer every association that lacks its image | They restate it in the fork, as the node does. |
| `Overheard.*` call `Tail::Sift(time)` | They call its three steps. |

## One policy for overload ([checked](breaking-the-data-path.md#the-tests-that-have-changed-since-0b238558))

The tests of `Throttle`, `LoadController` and `BackPressure` are now those of `tests/flow/`.

| before | now |
| --- | --- |
| `PeerGainsNothingByHavingMoreAssociations`, after 3 s | After 40 s. **This is weaker,** and [the price](one-policy.md#what-we-learnt) of sharing a short overload by habit. `FloodWaitsAlone*` is new. |
| `SacksAreDelayedWhere*`: a queue under 40 ms | **Weaker:** of at most 40 ms, in a model whose step is 1 ms. |
| `WindowsStayAtOnePacket*`, `WindowsGoUnderOnePacketAtOnceForALink` | Gone with those stages. Windows now go under one packet at once. |
| `OutputLingers*`: at most 25 ms, and the throttle added up to 50 | At most 45 ms in all. |
| `WhatPiledUpInATakeoverDoesNotLinger` | `*HardlyLingers`, `BacklogThatDrainsIsNoOverload` and `SuccessorLets*` |
| `RequestsYield*`, `CommitsLeaveASend*` | Requests keep a seventh, and not a third, until their sends are 100 ms behind. |
| `PeerThatLeavesOurDataUnanswered*` | The same in `Window.*`, with a real engine, but it no longer checks that the window narrows after the answer. |
| Tests of SCTP that reported a long wait | They set the narrowest allowance at once. |

## A living twin tells of the deposition

`PausedOwner.KeepsWhatMayBeTheLastCopy*` with a twin demanded the very repeat that [is now mended](sends-in-doubt.md#a-living-twin-tells-of-the-deposition). Its twin now dies first, and its assertions are the same. `OwnerWithALivingSuccessor.*` has the living twin. It is [checked](#the-last-check).

## The proxy's servers

In one run of 18, the Diameter server of `tests/proxy/backend.py` crashed with a broken pipe, as it answered a relay that the test had just killed. It now drops that answer. `proxy_servers` asserts what it did, and still demands an answer to every request. [It is checked](proxy.md#the-tests-that-had-changed).

## The slow peer's wall ([checked](#the-check-of-those-since-44c6f1a5))

`test_slow_peer_is_told_from_a_prompt_one_also_by_the_next_primary` failed once in 28 runs. Its wall let DATA through behind an AUTH and an ASCONF, so the queue could drain. It now drops those packets too. The assertions are the same.

## The proxy's simulator ([checked](#the-check-of-those-since-44c6f1a5))

A backend that the proxy has left now loses what it has not read, and a quarter of the backends reject checks. Both are stricter. A peer may outlive its leg only if its backend rejects checks, or was sent a packet after its end. That is stricter on a noisy wire, and looser for an ABORT that is lost with the primary's power.

## Surges, and the rings

- `sim.keeps_the_standby_and_the_3_s_through_surges` is **weaker**: it now expects seed 40 to stall a send for 3,035 ms, and still judges the other 129. The link has 8 Mbit/s, and the peer a window of 8 KiB. Its SACKs go to the standby's address since DATA keeps its source,
  and one round of them had no effect for 300 ms. The cause is not traced further. Seeds 131 to 280 pass.
- The tests of the old rings went with them: a VLAN's frames, an interface that was down, and the fence for whole frames. The drill `packet-rings` is gone too, since every drill now has rings.
- `test_set_aside_messages_and_retained_reads_are_all_exported` now accepts the status 1 from `mailbox export`, if that names the spools of the ended lineage. It demands the same messages, and is [checked](#the-check-of-those-since-44c6f1a5).
- `DeferredBytesKeepTheirPlaceAndAreDestroyedByTheOwner` is now `...AndNoneOutlivesItsFinishing`. Any thread may destroy them now, so it demands instead that none is left after each `FinishDeferred`.

## A silent owner waits for the seal, and spares have longer names

They are [checked](#the-check-of-those-since-44c6f1a5).

- The simulator's ledger is **weaker** in one rule: a living writer's send is settled if another instance has released its notice from a spool. It used to demand that the writer got it too, which [is a repeat](sends-in-doubt.md#a-silent-owner-waits-for-the-seal).
  It is stricter in two: no committed notice comes back to any writer, and no committed message comes ahead of a `Lost`, unless a disk was harmed or a machine given up.
- `check.cc` is **weaker** in one: an unaccepted send may die with its process if its `Down` had said `sends_may_be_missing`. `test_planted_errors.py` has both sides.
- `*WhileTheOldPrimaryIsAway` is no longer an expected failure. It waits 1.2 s where it waited 0.3 s, and goes on until the spool is read.
- The simulator lets a twin be told of a spool, if that is its library's own. Its hosts now receive for 50 ms at an address that they have given up, [as real ones do](must-holds-3.0.0.md#the-nats-control-was-the-simulators-fault).
- The drill and `spared_fleet.py` drop the address from the record's `held_by`. `TheLargestRecordFits` has the longer names.

## One builder of sites

The sites of `tests/client`, `tests/disks`, `tests/exec_pair` and `tests/stored` derive from `tests/sites.py`. No assertion, workload or limit of a test has changed.
A command or a kill that had no limit now fails after 20 or 30 s. The arbiter's key in `tests/disks` is made once, and not at each start. It is [checked](#the-check-of-those-since-44c6f1a5).

## Overload again

They are [checked](#the-check-of-those-since-44c6f1a5). [The journal](repeats-in-an-overload.md) has the reasons.

- **The lean peer's congestion window grows faster,** as a real stack's does. That makes every workload with `--lean` easier for its busiest associations, `ten-pairs` too.
- `PeerGainsNothingByHavingMoreAssociations` again looks after 3 s, `SacksAreDelayedWhere*` again demands under 40 ms, and `PeerThatLeavesOurDataUnanswered*` again checks that the window narrows.
- `RequestsYield*` is still weaker than in 8d79fdb8: requests keep a seventh, and not a third, until their sends are 100 ms behind.

## The check of those since 44c6f1a5

A tester who had written none of them read the diff of `tests/` and `drill/` since that commit, and three older changes. It ran no mutant, and only the tests that it changed itself.

| change | verdict |
| --- | --- |
| `check.cc`: an unaccepted send may die with its process | **It was weaker than the design needs, and is tightened.** A kill at any later time excused the send, and so did a warning that another instance had got. Now the sender's own `Down` must have warned, and it must not have read that lineage's spool. Three new histories fail the former rule. Even that one had [found a bug](breaking-the-last-copies.md). |
| `check.cc` in 30fc0f75 | Sound, but its excuse for a relayed send had the same gap, which is closed too. `IsReturnedAfterALoss` takes any later notice of a process that was once told `Lost` as needing no commit. That is wider than the guide, though only for that process's own earlier sends. |
| The simulator's ledger | **It was weaker than its list says, and is tightened.** Any release settled a living writer's send, even the writer's own. Now the send must be relayed, or from before a deposition, or its `Down` must have warned or been a gateway's. The two stricter rules are as listed. |
| A twin may be told of its library's own spool | Sound. The guide says so. |
| The simulator's hosts receive for 50 ms more | Faithful. `AddressKeeper` waits 50 ms at least, and the model counts from an earlier moment. |
| `test_diameter.py` | As strict: the successor must read the request in either order. A run now plays only one of the two, and does not say which. |
| `tests/sites.py` | As strict. `redundant` falls back to `protected` only where the field is missing. `tests/stored` now kills several processes at once, and not in turn. |
| The lean peer's window | **It is what a real stack does.** Linux and usrsctp refill the window after each SACK, so flight plus queue is what they would compare, and it still grows by one packet at most for each. It remains easier than they are in two older ways: no limit on a burst, and no decay while idle. Figures with `--lean` from before fed65c3d do not compare with later ones. |
| The status 1 of `mailbox export` | As strict for the messages. The status is only held against the complaint, so either passes, and this test no longer shows that a plain export succeeds. |
| Overload's unit tests | The three that were weaker are as in 8d79fdb8 again. `RequestsYield*` is still weaker, as listed. **In no list:** `ApplicationsWaitBeforePeersDo` needs a wait of 10 ms and not 5, and `WhatHasBeenMade*` 20 turns and not one. None is a fault test. |
| `SacksWaitLonger*` | **In no list, and weaker by design:** 45 ms more and not 15. It no longer bounds the sum of that and the linger. |
| The slow peer's wall, the surges' seed 40 | Stricter. |
| The proxy's simulator | As listed. Any packet after a backend's end sets the excuse, also on a clean wire, so it is wider there than a lost ABORT. A backend that rejects checks has a weaker promise, which `proxy.md` states. |
| `DeferredBytes*`, `*WhileTheOldPrimaryIsAway`, the spares' names | As strict, or stricter. |
| **In no list:** `VethChecksums.*`, `Barrier.*`, `HugePages.*`, `compatibility_test.cc`, the mutants' paths | The same assertions on new interfaces. The link's type 13 was never released. |
| **In no list:** the judge's `cpu_us_per_message` | It is now that of each moment's primary, and not of the busier machine. That is higher across a takeover, and so fairer. |

The tester's own changes, which [another has checked](#the-last-check): the two tightenings above; `app.cc` reads its library's own spool while it is no owner; and `proxied.py` lets a killed backend have sent, once, the one message that it had yet to log.

## The takeover at the peak

They are [checked](#the-last-check).

- `sim.keeps_the_standby_and_the_3_s_through_surges` is strict again, with the same seeds and no `--known-bug`.
- `Compatibility.*` no longer lists the link's type 13, which no release has sent, and lists the library's new frame 23.
- `TcbTable.RecencySurvivesTheErasingOfOthers` calls `MostUrgent`, and expects the same orders.

## The last check

A model that had written none of these read their diffs. It ran no mutant for them.

| change | verdict |
| --- | --- |
| `check.cc` in d990bc7c | Stricter, and only that: each new condition narrows an old excuse. A tenure that got no message has no lineage, and keeps the former excuse. |
| `app.cc` reads its library's own spool while it is no owner | Sound. It takes any spool that a twin is told of for the library's own. So a wrong announcement would show only by its repeats, but the simulator checks the announcement. |
| `proxied.py` in 95c5f28f | Sound. It excuses one number for each killed backend, and only if that came once. Nothing can check that message's bytes. |
| The simulator's ledger in 20e799f2 | Stricter than the rule that it replaced. It is still wider than `check.cc`: any instance's `Down` counts as the warning, and so does any that a gateway gave. The notice must then have been released from a spool, so no send can vanish by that. |
| `RequestsYield*` | **Weaker, since the policy is:** applications keep between an eighth and a quarter of the packets' bytes, where they had between a quarter and three quarters. The test brackets the new value more tightly than the old one did, and `RequestsThatAreFarBehind*` bounds the harm. It is no fault test, and no document promises a share. |
| `ApplicationsWaitBeforePeersDo` | As strict. It has 10 ms in 8d79fdb8 too, so the last check erred. It only needs one request to have been read. |
| `WhatHasBeenMade*` | Weaker: it looks after 20 turns and not one, so it no longer shows that input stops at once. |
| `SacksWaitLonger*` | It has 15 ms again. The bound of 25 ms on the sum is gone, but the two no longer add up, and `OutputLingers*` and `SacksWaitAsLong*` hold both to 45 ms. P137 now says that the manual's 35 ms have become 55. |
| P36 | **A real weakening, and a fair one:** the other choices repeat a notice or stop new calls, and the changelog has the upgrade step. No accepted send is dropped in silence, so P2 stands. Its wording left out two cases, which it now has: any seal that takes over 1 s, and a `Down` that was already taken. |
| `PausedOwner.KeepsWhatMayBeTheLastCopy*` | Sound. With a living twin it demanded a repeat, and the new test forbids that. |
| The surges, `Compatibility.*`, `TcbTable.Recency*` | As strict. The surges' command is that of 8d79fdb8, word for word. |

## The last copies

| test | what changed, and why |
| --- | --- |
| `OwnSpool.LeavesOutWhatATwinReleasedThoughThatLineageHasEndedToo` | As an expected failure it threw the second lineage's log away, and with it the only record of the release. Like the real script, it now hands that log in after the owner has woken. It also demands that nothing is read before then. |
| `Sealing.StaleCopyThatReturnsAfterTheReleaseIsRemovedUnread` | The names are now forgotten only after 16 later seals, so it records those first. Its assertions are the same. |
| `Compatibility.FramesFromALibrary*` | It lists the new frame 30. |

## The arbiter's client

`Etcd.MemberThatNeedsLonger*` allowed five tries against a member that was stopped for 2.5 s. It now allows one, against 6 s, which is stricter.

## The fresh machines

`tests/fresh/follow_documents.py` takes each capability from the gateway in turn, and demands that it then lacks something. It also demanded that the unit start, which it no longer does without `CAP_NET_ADMIN` or `CAP_NET_RAW`. A refusal to start now counts as the lack of a role.

## Workers' last copies, and three rows with one fault

| test | what changed, and why |
| --- | --- |
| The simulator's "failed twice", for a library's notices | **Weaker.** It now lets two processes have one each, if one is the writer, both are flagged, and a WAL or spool was lost or a machine given up. [That is a limit](limits.md#two-workers-both-get-a-lost-sends-notice). The judge already let the writer have it after the owner had *committed* it. Seeds 4100011302 of `relays` and 4100021803 of `swarm`, with `--shards`, showed it. |
| `NatWithStaleTags.DataFollowsARepeatedShutdown*` | No longer an expected failure, and it also checks the path. |
| `test_a_successor_sets_the_options_of_its_associations_without_waiting` | Likewise, with two more calls. The sidecar stays stopped, so it waits for the program's word and not for 0.5 s. |

## The check of the last hour's changes

The same model as in [the last check](#the-last-check) read these.

| change | verdict |
| --- | --- |
| `OwnSpool.LeavesOut*` | Sound. The old history destroyed the only record of the release, so no design could pass it. The new one is that of the real script, and demands more. |
| `Sealing.StaleCopy*`, `Compatibility.*` | As strict. |
| The proof of [the long sleep](limits.md#an-instance-sleeps-for-longer-than-the-pair-remembers) | It holds for any design with a bounded memory. The numbers are a choice, and it says so. |
| The simulator's "failed twice" | Weaker, as listed, and narrow: two libraries, both flagged, one the writer, and a copy lost. P38 allowed that already. It is a limit only if one of the two dies or is silent, and its proof admits that. |
| `Etcd.MemberThatNeedsLonger*` | Stricter. |
| `follow_documents.py` | Sound, but any failure to start now passes for the lack of that capability. The log is printed, and not checked. |

That tester changed the rig too. Another model checked the last two, and nobody the first, which only adds to what the judges see.

- A slow reader waits for its releases. Before, no release of part of a spool was ever confirmed, so no judge could have seen such a message come again.
- `joins-a-backlog` has a disk that refuses writes. A disk that is merely full may never stall a WAL that overwrites its files, so it waited in vain. `joins-a-backlog-refusing` was the same, and is gone.
- `export` waits until both disks have both spools, and passes over the export's new warning. Its `history` must end with the last epoch that a gateway has logged, since the polls once missed a takeover between two kills.

## The mutants of the data path

Nobody else has checked these. `fence-lets-input-be-taken-ahead` and `former-store-makes-a-spool-exact` now name a new unit test in place of a suite that missed them, and `wal-is-not-synced` no longer names `drills/last-machine`, which missed it.
No test was removed or loosened; [the reasons](must-holds-of-the-data-path.md#the-mutants) are with the runs. `sim.known_bug_some_peers_under_load` is now an ordinary test, with the same seed.
