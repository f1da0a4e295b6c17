# The outside judges failed sound storms, and excused two losses

**Found by** the storms of the last outside check (K88, J2, J3), and by an audit of the tests. Status: mended.

**How it showed.** `check.cc` failed 8 of 508 storms in which the product had kept its promises, so a real find could hide among them. It also let a `Connect` go unanswered (record-4), and a send vanish that waited for the seal (K7). Only `overlap.py` called `ledger.py`, which was meant to make up for what `check.cc` cannot witness.

## False alarms

The storms' records were not kept. So each has a written history in `tests/promises_checker/test_after_a_loss.py`, beside those that must still be found.

| storm | cause | the rule now |
| --- | --- | --- |
| 85036, disorder | A worker that had received nothing was given a lineage by guess. | It has the lineage of its associations, which any of their messages names. |
| 86140, an undone commit | The commit had no association to put a checkpoint on, so no successor could show it. | A successor bears witness only to commits that had one. |
| 85037, 85182, 84049, lost sends | The judge inferred which notices need no commit, and missed some. | The application logs what the library says. |
| 86164 and 85036, repeats | A twin had the events in hand at a `Lost`. That was no false alarm: it is a limit only if every copy that knew of its successor was destroyed, and otherwise a known issue. | It has findings of its own, such as `in_kept_by_two_instances`, which only a script that destroys copies excuses. We first excused it everywhere, and a second reader objected. |
| 85013, a notice twice | A spool gave it, and the lineage ended before any release. | Its writer may then get it, flagged. |
| 85277, 86000, vanished sends | The worker had taken the `Down` before the `Lost`, and died before the seal. | See below. |
| 84013, in the ledger | It took the twin that heard last for the last owner. | It goes by the order of the owners. |
| `hung-shards`, `corruption`: an ABORT | The peer logged its close over 5 ms after it had answered a stray packet. | A reflected ABORT behind its sender's own SHUTDOWN COMPLETE is after the close. |
| storms that never settled | A process had died with parked sends, whose spool waits for the operator. | That spool may stay. A parked send whose process lives is a finding (`parked_copy_stays`). |

The histories of the first four rows fail on the former judge. So the causes that were only supposed of 85036 and 86140 do give those findings. That the storms had no other cause is not shown.

## Excuses that went

- **A `Connect`** must be answered, unless its process has ended with the lineage (`connect_unanswered`). Half of the storms with one instance now connect.
- **An unaccepted send** could vanish with its process at any time before the seal. Libraries now park those, so the excuse ends once the process has served the next lineage for a second. The run ends with the operator's exports, which must have the rest.
- **`run.py` calls the ledger,** for every application but `hitless exec`. `selftest` demands that it finds its eight errors too.

**Cost.** The ledger is in Python, and takes about a minute for each million messages.

## Runs

98 storms from seed 92000 ran on 11088ba9, with 2,391 faults and 1.4 million SACKed messages. Neither judge had a finding. 20,580 unaccepted sends were in the exports that the judge now reads.
32 storms did not settle, since spools of parked notices stayed. In 21 the sender still lived, which is the bug engine-4. One broke off at a race in the rig's own `ls`, which is mended. We stopped ten more unjudged.

100 more from 93000 ran on b1233cd7, with 2,380 faults and 1.2 million SACKed messages. The last judge finds nothing in their records. 20 did not settle by the rule of that time, and each had only parked sends of a process that had gone.

The former judge passed the 77 of the first 98 that we gave it, and 27 earlier storms from 91000. So these runs show that the stricter rules raise no alarm, and they are too few to show that the 1.5% are gone.
