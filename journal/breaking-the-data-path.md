# Breaking the new data path

A tester who had written none of it ran the real programs under faults, and judged what the clients had sent and got.
**No run lost, reordered or changed a message, and no stale primary changed anything. Two ways to a flagged repeat were found,** both in the seal. One had been called a limit, and is now partly mended. The other takes two machines with one name.

## The runs

The gateways had `always_parallel = true` and four threads unless a row says otherwise. The machine had three times as much work as cores, so no time here is a measurement.
"Early" is 65bc7034, and "late" is 2822b721 with the patch of d38588d6. "Later" is f58302dc with that of 95b93829. "Last" is a working copy of 85f19ba0, made just before that commit. **The final commit itself has not been run.**

| build | what, and its seeds | runs | faults | outcome |
| --- | --- | --- | --- | --- |
| early | `overlap.py`, 71000 to 71035 | 36 | 864 | 32 passed. Three were false alarms, and one had a late spool: see below. |
| early | the same with three threads and 1,500 messages/s, 71040 to 71055 | 16 | 378 | passed |
| early | `rated-shards` 7101, `twins-shards` and `relays-shards` 7102 | 3 | 87 | passed |
| late | `overlap.py`, 71100 to 71120 | 21 | 541 | 19 passed. One was a false alarm, and **one the repeat.** |
| late | the history of the late spool, 71200 to 71207 | 8 | 24 | passed |
| late | `overlap.py --sealing`, 71300 to 71315 | 16 | 83 | passed |
| late | two scripts for the repeat, with the default threads, 71400 to 71403 | 4 | 16 | The second showed it both times. |
| late | `no-fence`, `workers-shards`, `rated-twins`, and `adoption-shards` with only pauses, stutters and hangs, 7103 | 4 | 102 | passed |
| late | `upgrade` from 8d79fdb8, 7103, and `proxied.py --rounds 3`, 7104, with the default threads | 2 | 24 | passed |
| late | `wraps-shards` and `large-shards` 7103, `spool-shards` and `flood-shards` 7105, `rings` and `just-protected` 7106 | 6 | 118 | passed |
| late | `overlap.py --wipes`, 71500 to 71523 | 24 | 551 | 23 passed. In 71501 the rig itself failed, on a second wipe of a folder that was gone. |
| late | the script "committed on a filling WAL", 71610 to 71617 | 8 | 32 | **Four repeated** 439 to 1,529 committed messages. That build lacks [the mend](closing-the-seal.md#commits-that-only-a-filling-wal-has). |
| later | the same, and a first form of it, 71600 to 71605 | 14 | 56 | passed |
| later | `overlap.py` with slow disks, 71700 to 71715 | 16 | 399 | passed |
| last | the script for the paused twin, and one in which it wakes earlier, 71800 to 71803 and 71810 to 71813, with the default threads | 8 | 32 | No repeat. 71802 failed the ledger, for 26 messages that usrsctp never put on the wire. `check.cc` excuses that. |
| last | `overlap.py` with remote twins, 71820 to 71835 | 16 | 368 | 15 passed. **71824 met two spares with one name.** |
| last | three scripts for that, from 71900, 71910 and 71920, with the default threads | 9 | 48 | The third showed it each time. |

The scenarios that deal their faults at random ran for about a minute each, and not for their full time.

## The find: a paused twin keeps what its successor has committed

In seed 71117 the owner was paused with messages in its library. Its twin took over, and had its commits accepted. The lone primary lost power, and the mate began a new lineage.
The old owner woke, got 266 of those messages flagged, and committed them, so both kept them. No disk was harmed. This script showed it both times:

```sh
tests/promises/overlap.py . OUT --set 'application="remote twins"' --script 'crash twin-2; off standby; deafen; wait 1;
  stop twin-1; burst 8 2000; wait 2; listen; start twin-2; wait 2; off primary; on standby; until leads standby; wait 2;
  cont twin-1; wait 2; on primary'
```

Our first script had no burst, and passed. We take it that `Deposed` then waits in the paused owner's socket, and that the burst leaves no room for it.

[The proof that no design can remove this](sends-in-doubt.md#a-silent-owner-waits-for-the-seal) does not hold. It says that the new primary and the arbiter have the same state whether or not a twin took over, but both are choices.

| who could tell the next lineage | what it takes | when it fails |
| --- | --- | --- |
| The twin | Its library reports that it has deposed that instance, and `Kept` passes that on. In seed 71117 it had been the new primary's owner for 0.9 s. | The twin is dead, or comes later than the question. |
| The arbiter | A lone primary records a deposition, as it does the roll, before the twin gets what the old owner was offered. | The arbiter is away or wiped. The primary must then choose between a stall and this repeat. |

Either answer leads to `Deposed`, which the library already handles. What is left as a limit is the batch that the owner had in hand, and the case that neither witness is left.
The first [has since been built](sends-in-doubt.md#a-living-twin-tells-of-the-deposition), and the script passes.

## Two spares with one name

A machine of the pair that has been displaced becomes a spare under its short host name. In the rig all have the same, as `gw.site1` and `gw.site2` would. One of them served alone, and crashed.
The idle one answered the call for that name, so the lineage was sealed without its latest copy. The spool was `damaged`, and gave 903 committed messages again, flagged. The true copy came back as `late`, which no application is offered.

```sh
tests/promises/overlap.py . OUT --set spare=True --set poll_ms=100 --set 'config="[failover]\ncold_start_after_ms = 750"' --script 'off a; wait 7; on a;
  wait 3; off b; wait 7; on b; wait 2; off a c; on a; on c; wait 8; stop b; off c; wait 1; deafen; wait 1; crash a; on c; until leads c; cont b; listen; wait 8; start a'
```

It takes a lineage that began after both were displaced. Our first two scripts lacked that, and passed.
`spares.md` says that two spares must not have one name. It does not say that the pair's own machines count, and nothing refuses the second. A number that each disk draws, kept beside the name in the roll, would tell them apart.
It [has since been mended](names-of-spares.md), and the rig goes on giving them one name.

## The other limit: a lost last file

[That proof](closing-the-seal.md#a-lost-last-file-is-damaged-though-the-other-disk-may-have-everything) holds for a disk that loses all its latest writes, which is how `failures.md` words it.
It is too strong for the loss of one file: a second file with whatever only this disk has would mend that, for twice the writes while the other disk is late. We would not build it. `damaged` says *may*, and nothing is lost that the other disk has.

## False alarms of the checker

`ledger.py` passed all four runs, and we traced each in the records. `check.cc` is changed, and **nobody else has checked that yet.** Each change has written histories for both sides in `test_planted_errors.py`, and the four records now pass.

| seeds | finding | cause | the rule now |
| --- | --- | --- | --- |
| 71001, 71026 | `out_never_accepted` | A notice that came after the seal was rolled back with a commit. It has no sequence, and needs none. | A process's notice of its own send from before a `Lost` counts without a commit. |
| 71001 | the same | A worker was killed between `Resumed` and the seal. Its relayed sends had never been accepted. | Those die with their process. **This is weaker, as P36 now is.** Its own sends, and those of a living worker, must still come back. |
| 71017 | `in_reordered` | A worker without live messages was taken to be of the lineage whose spool it read. By the clock, all 8,337 came in order. | It is of a later one. |
| 71112 | `send_listed_twice` | An unreleased notice came again after the next `Spooled`, as the guide says. | It has the rule that messages had. |

The first shows a trap for programs: such a notice comes inside an ownership, and does not come again if a `Deposed` undoes the commit that answered it.

Seed 71025 kept a needless `late` spool on the early build. Its history is that of [the copy that was only ahead](closing-the-seal.md#a-copy-says-how-far-the-log-was-revealed), whose mend that build lacks. Eight plays of it passed on the late one.

## The tests that have changed since 0b238558

We read the diffs, and ran no mutant.

| change | verdict |
| --- | --- |
| `HasWitness` | Sound. It is more lenient only where one of two lines of tenures never had a message. A checkpoint that a single fault loses there is still `checkpoint_lost`. |
| The simulator's ledger | Stricter. Nothing set the excuses that have gone, and a send that is left to a spool must be released from it. It allows the repeat above if that is flagged. |
| `sim.known_bug_needless_damaged*`, `*_empty_spare_is_awaited`, `--listed` | Stricter: scripts have replaced them, and their seeds are judged again. |
| `sim.known_bug_stall_on_slow_cores`, `*_takeover_in_a_storm` | Their seeds were redrawn. **The row of the known issues has no test left.** |
| The simulator's `sync_interval` | **Weaker, and in no list.** It is zero without `--shards`, so most of the simulator's tests, even with `--settings shipped`, never gather a sync. A sweep should have that option. |
| The simulator's kernel | It lets a gateway with adoption send from an address that it lacks, as the real one does. |
| The pool | As strict, with the same times. The scenario `threads` can no longer stop the packets' thread alone, which `Pool.StepThatNeverEnds*` makes up for. |
| The rings | **In no list.** The tests of a VLAN's frames, of an interface that was down and of the fence on frames went with the old rings. Only the scenario `rings` now unplugs one. |
| Overload | Weaker in the places that its list admits. No written promise is: `architecture.md` gives no time for equal shares. `AnExtendedDelayTakesInQuieterPeers*` steps by 250 ms and not 40, for the longer delay. |
| The mailbox's tests of notices, `proxied.py` | As their lists say. |
| `PausedOwner.KeepsWhatMayBeTheLastCopy*` | As strict. Its twin now dies first, and `OwnerWithALivingSuccessor.*` demands more where it lives. |
| `sim.keeps_the_standby_and_the_3_s_through_surges`, with `--known-bug` for seed 40, as it was described to us | **Weaker: a test that passed now expects a stall of 3,035 ms.** The words match one stall, so the other seeds are judged as before, but that seed is not judged beyond it. We did not check that it has the cause of `sim.known_bug_fault_amid_bursts`. |
