# Breaking the receipts of `hitless exec`

A tester who had written none of it checked [the receipts](exec-receipts.md), [the ring of copies](ring-of-copies.md) and [the Reset](exec-reset.md) against the guarantee of docs/exec.md.

## What was found

All but the last were found by reading, and then shown on the real programs. Each test failed before its fix.

| find | cause | what became of it |
| --- | --- | --- |
| Of two forks of one SIP request, a successor answered one twice. The other was never answered, and was in no list. | The key lacked the top Via's branch, so the second's answer finished the first. | Mended: `test_each_fork_of_a_sip_request*` |
| An NGAP warning that a program had read was in no list after its crash, even under `call`. | Every read of NGAP and S1AP was taken for void, but a Reset voids only those about UEs. | Mended: `test_a_read_that_is_about_no_ue*` |
| With `--retain-for 0`, a full table lost 3 of 67 open reads under a kept contract. | The oldest went to copies that nobody kept. | Mended: `*_are_set_aside_if_no_copies_are_kept` |
| A relay that crashed over a server's answer had its request sent again. | To undo that read also dropped the forward. | Mended: `test_a_crash_over_an_answer*` |
| A successor read four answers that its predecessor had already passed on. | An answer that was shown on another link stayed unconsumed behind unread messages of its own. | Mended: `test_an_answer_that_was_shown_on_another_link*` |

Such an answer now waits for those messages. With 4,000 open requests and alternating servers, the answers then take 0.37, 0.35 and 0.28 s, where they took 0.18, 0.19 and 0.14 s. A mark of each moved answer would not wait, but a checkpoint holds only about 500 marks.

The packaged unit of osmo-stp kept no copies, and now does. Three finds changed only the manual:

- Under `rest`, a program with effects that died behind a backlog had up to 2,996 messages set aside in a run, of which 2,993 were done. The manual had said one to three for each death. A program that is behind does not rest, so it gives no receipt.
- If a program runs with `--on-succession reset` and its successor with `keep`, the first's reads about UEs are only among the retained ones, and no Reset is sent. The first had declared that they need no receipt.
- Under `answer` with `--retain-for 0`, a message without a key is counted in `left_without_receipt`, and is not kept.

One lead is left. After a lineage's end, `mailbox export` says `whole` and lists nothing while the earlier list is in the spools of `NAME/aside` and `NAME/retained/aside`. Its `from` is right, the spools have every message, and `HitlessSpoolWaiting` fires. But the export does not name them, and `spool list` counts their contents as sends.

## What was run

A peer sent numbered messages on five associations. The program answered at once or after up to 0.3 s, with or without a ledger, under each contract and none. `rest` with a timer is a false contract.
The faults were drawn from planned restarts, kills of the program or the sidecar, power cuts, paused twins, takeovers, switchovers, kills of both gateways, and pairs of those.
Each message had to be answered and stored once, or be in the list that its contract promises, and each had to have a copy.

| runs | faults | messages | result |
| --- | --- | --- | --- |
| 16, before the relay's fixes | 96 | 138,250 | None was lost or repeated. |
| 7 that began with the sidecar of 2.0.1 | 21 | 32,295 | the same |
| 7 with a mate of 2.0.1, which was then upgraded | 28 | 47,135 | the same |
| 16, after all fixes | 96 | 157,010 | the same |
| 4 more were not judged: two of the first kind, and one each with 2.0.1 | | | Each had no contract, and a planned restart with a `--finish-within` of only 0.3 s, the length of its timers. An association ended in each, which is the documented shutdown of a long answer; their logs were not kept. Two of the first 16 repeat that case with 2 s. |
| A Diameter relay with two servers, 4 before its fixes | 32 | 19,479 | The peers saw no loss or repeat. One run had the four repeated answers. |
| The same, 6 after them | 48 | 29,301 | Nothing was lost, repeated or listed. |

Under `answer` no finished message was set aside, but for those that the sidecar of 2.0.1 had read. Under `call` at most three were in a run, which fits a death between an answer and its call.

Single cases, none of which lost a message: 27 of an association that ends with open reads, 18 of a lineage's end on a single gateway, 6 of a message that is fed back and open again at a death, and 6 of a detached child that stores after its parent's end. The new tests of crashes, forks and associations passed ten times in a row.

Debian's Kamailio passed the five ends of `soak_kamailio.py` with the new key. A first try failed all five, since it was not installed.

Not run: a lineage's end on a pair, real osmo-stp, freeDiameterd or Open5GS after these fixes, and the rated load.

## The changed tests

The entries for [the receipts](changed-tests-3.0.0-receipts.md), [the copies](changed-tests-3.0.0-copies.md) and [the Reset](changed-tests-3.0.0-dialects.md) match the diff since 8d79fdb8, with these remarks.

| test | remark |
| --- | --- |
| `*_leaves_no_hole_in_an_answer_with_slow_parts` | This expected failure also demanded that the hole is logged or the association shut down. That was deleted without cause, and is restored in `test_limits.py`. |
| `requests`: `*_answered_and_not_yet_recorded*`; `commits`: `an_exit_sets_aside_a_read*` | The assertions are unchanged, but now need `rest`. With no contract, the first message is only retained, and the second raises no alarm. That is weaker, as the design intends. |
| `promises`: `CheckAnsweredAside` | It allows one answered message for each association, where a program without effects was allowed one for each unanswered message. `call` cannot promise more. That rig now runs no other contract. |
| `drill/exec_bench` | It has no entry for its contracts or for its list. It declares `rest` or `answer`, under which the list is as short as before. With `--no-contract` the list has every read, so `lost` then says little, and `unanswered` must be read. |

## The limits

Each row of `hitless exec` in docs/failures.md was checked. None is an open loss.

- The two histories are really alike for: a held message with no contract, a long answer, a close before a failing exit, a paused twin's store, unbound links and a program that hangs. A successor's slow `connect` is its own.
- A send that is undone is no loss, since nobody can know that it had returned.
- With unseen effects, the proof covers one message in doubt. That it is a whole batch is a choice for speed. Each is set aside.
- For a step that writes too much, the proof covers some finite size. That it is a send buffer is a choice too.
