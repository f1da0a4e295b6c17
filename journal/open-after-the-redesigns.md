# What is open after the redesigns of 3.0.0

No listed bug loses a message now, but two can repeat one or its notice, and four give a wrong answer. This entry has what is known of each cause, and the leads that have no row yet.
[docs/known-issues.md](../docs/known-issues.md) is the list itself.

## Three seeds that fail within ordinary tests

Each was traced as far as said here, and is not mended. Its test still plays the seed, but leaves the verdict on it (`--listed`) to a test of its own that must fail with the exact message.
Nobody else has checked that change.

**A needless `damaged`** (`--class disks --settings varied --seed 197`, and `--class disks --seed 3100000498`). A mate that is catching up gets the primary's memory, so its partial copy can be ahead of a lone
primary's disk: at index 2779 with deliveries through 1603, beside a whole WAL at 2753 with 1589. `HasGap` in `spool/selection.cc` then calls the deliveries in between lost, though nothing of them was revealed.
To drop that rule would be wrong. If the whole copy is the mate's own older one, and the primary's disk is gone, the same picture is a real loss. A spool's head must say whether its copy is the primary's own WAL,
or the partial copy must say how far the primary had revealed. A wrong `damaged` is the safe error meanwhile.

**An empty spare is awaited** (`--class medley --seed 56`). A spare held a side, lost its WAL, and became idle. The arbiter was then put back to before its time. The copies' keepers name that spare, so the seal
waits for it. But an idle spare with an empty disk calls only a pair whose roll names it (`Roll::MayAwait`). The pair says whom it waits for, and `hitless spool give-up` ends the wait.
The primary should write the machines that it awaits into the roll. To let every idle spare call every pair with an ended lineage would start a herd after a site's reboot.

**A stall of 3,188 ms on slow cores** (`--class slow-cores --seed 56`) came with the shipped settings, under more load than the cores carry. It is not traced.

## A verdict that flickers

`test_a_verdict_of_loss_stands_while_the_only_peer_seems_silent` failed once in a full run, and passed 24 times of 24 by itself. The first guess was a race in the test, and was wrong.
Polled every 10 ms beside other work, the verdict went from "unprotected" back to "protected" in 3 of 120 runs of 2.0.1, and in 6 of 120 of this version. In one of each it had already named `standby-loss`, which is what fails the test.
Nearly all of those runs were first blamed for `standby-some-peers`, so the loss's tally may start again when the peer answers after a silence. The test is unchanged. [It is mended now](bug-lucky-answer.md).

## The outside check of 58d9c098

| run | result |
| --- | --- |
| `run.py` with `adoption twins workers exec exec-twins upgrade rated`, 40 s each, seed 9101 | All 7 passed, with 118 faults. The worst stall at the rated load was 302 ms. |
| `selftest` | It failed with that `seconds=40`, which shuffles its two steps, and missed one planted loss. As it is written, with seed 9102, it passed. |
| `overlap.py --sealing` | 18 of 18 passed. |
| `overlap.py --seed 400 --runs 84` | 82 passed. |

- **Seed 458 is not traced.** With intact disks and no machine given up, a spool of 6 messages and 51 sends was left as `late`, so the run never settled. The ledger missed no message.
- **Seed 409 looks like an error of `check.cc`,** which reported two undone commits and their messages lost. The ledger found nothing, and both tenures' last checkpoints were shown to successors.
  `HasWitness` lets a tenure that had no live message stand for any lineage, and this run had two of those. The checker is not mended.

With the batches in [breaking-the-seal](breaking-the-seal.md), 281 of 300 runs on four commits passed both judges. The ledger found no lost message and no repeat of a confirmed one in any.
No sweep of fresh seeds, no mutants and no sanitizers have run on the new code.

## Leads

- After a lineage has ended, `hitless mailbox export` says `whole` and lists nothing, while the earlier list is in spools that it does not name.
- A pair that has lost the last WAL file of one machine is told `damaged`, though the other disk has everything.
- Under `--finished-by rest`, a program with effects and a backlog had 2,996 messages set aside, of which 2,993 were done.
- Fragments of one message that are split with a machine which was given up are no longer joined, and no test shows that.
- No test fails without the fix of the standby's admission, since its seed has been redrawn. It needs a scripted history.
- With trials of the adopted address repeated at 30,000 messages/s on four full cores, p99 rose from 268 to 998 ms in one of two runs. One such run changed its primary, untraced.
- The promises' scenario `resume`, seed 3, once stalled for 24 s and did not become whole, on a loaded host. It is not traced.
- The earlier leads of a worker without its `Lost`, and of 209 messages in `resume`, did not show again and are not explained.
- Most classes of the simulator now give the other modes only a quarter of their seeds.
- Still to delete: the simulator's `rolled_back` and `forgotten_*` excuses, and the releases by name, which libraries of 2.0.1 use. `Verdict::is_protected` in C++ still means `redundant`.
