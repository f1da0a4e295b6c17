# What is open after the redesigns of 3.0.0

The repeats and wrong answers that this entry listed are mended: see [the sends in doubt](sends-in-doubt.md) and [the last wrong answers](closing-the-seal.md). It keeps the leads that have no row.
[docs/known-issues.md](../docs/known-issues.md) is the list itself.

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

Seeds 458 and 409 failed. Both are [mended](closing-the-seal.md), one in the product and one in the checker.

With the batches in [breaking-the-seal](breaking-the-seal.md), 281 of 300 runs on four commits passed both judges. The ledger found no lost message and no repeat of a confirmed one in any.
No sweep of fresh seeds, no mutants and no sanitizers have run on the new code.

## Leads

- Fragments of one message that are split with a machine which was given up are no longer joined, and no test shows that.
- With trials of the adopted address repeated at 30,000 messages/s on four full cores, p99 rose from 268 to 998 ms in one of two runs. One such run changed its primary, untraced.
- The promises' scenario `resume`, seed 3, once stalled for 24 s and did not become whole, on a loaded host. It is not traced.
- The earlier leads of a worker without its `Lost`, and of 209 messages in `resume`, did not show again and are not explained.
- Most classes of the simulator now give the other modes only a quarter of their seeds.
- Still to delete: the releases by name, which libraries of 2.0.1 use. `Verdict::is_protected` in C++ still means `redundant`.
