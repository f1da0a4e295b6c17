# Tests that changed for 3.0.0: the checker and the drills

The outside checker invented undone commits when a worker died with its lineage, and so failed 70 of 246 sound runs. A patch for that was
written by one engineer and read by another, who narrowed two of its six parts. A second judge, `tests/promises/ledger.py`, now shares no code with it.

| part of `check.cc` | before | now | as strict? |
| --- | --- | --- | --- |
| A tenure with no successor in its lineage | A worker's accepted commits were rolled back. | They stand, as a twin's did. | Yes. If one was undone after all, its messages come again, and the ledger's new `in_repeat_after_confirmed_commit` finds that, flagged or not. |
| A twin's successor that never had a commit accepted | It counted as a witness. | It does not, since a paused twin may take a stale `Resumed`. | Yes, for the same reason. A planted history shows that a real witness still convicts. |
| Records after `Deposed` | They needed a commit, which cannot come. | Notices need none. | The patch exempted messages too, which could have hidden a loss. That was taken out. |
| A notice for a send that was rolled back | `notice_for_unknown_send` | Allowed, since a deposition returns those. | The patch skipped the payload's check. That was put back. |
| An unreleased spool read again by one tenure | `in_duplicate_from_spool` | Allowed under a new `Spooled`, flagged and unreleased. | Yes: it is the guide's rule, and each of the three conditions is checked. |
| Unaccepted sends of a process that died after `Lost` | They had to be listed. | Only if the process lived to read its notices. | Yes. Nobody was left to tell. |

The drills that were `NAME-on-disk` are now `NAME`, and also have adoption and the link's fallback. Those that were `NAME` are `NAME-in-memory`, unchanged.
Four whose subject is a pair without adoption or a fallback keep their former settings as `NAME-plain`. `two-networks` has no shipped variant, because
with adoption a primary that misses half of its peers rightly gives way, and that drill forbids it.

`sim.keeps_every_sack_on_one_of_two_disks` and every test that names a seed have `--settings varied`, and so play the same histories as before.

Four more changes came from the first runs against the seal. Each has a planted history in `tests/promises_checker`.

| part | before | now | as strict? |
| --- | --- | --- | --- |
| `down_reported_twice` in `check.cc` | A second `Down` to any instance that commits | Two processes may each get one, if at least one has it from its own library after `Lost`. That happens when the lineage ends before a former owner hears of its deposition. | Yes for all that the guide promises. It is still found within one process, between workers of one generation, and when neither was told `Lost`. |
| `up_reported_twice` in `check.cc` | A second `Up` to any instance that commits | Two processes may each get one, if one's commit of it was never accepted and that process was then told `Lost`. The guide gives a paused owner the events that its library had. | Yes for all that the guide promises. It is still found if both commits were accepted, within one process, and between workers of one generation. |
| The order of a worker's tenures in `check.cc` | A tenure that had no live message was taken for one of the latest lineage, so a spool could be judged before the live messages that it follows. | A tenure whose process was told the end of that lineage belongs to a later one. | Yes. Only the order is corrected, and a spool that does come out of order is still found. |
| The end of a run of `overlap.py` | It could end while a peer's dial waited for its timer, which was then called `dial_unfinished`. | The ledger's new `open_dial` holds the run, for up to 400 s if nothing else is missing. Its `open_at_the_peer` likewise waits for an idle peer's heartbeat, where the run used to end on `down_not_seen_by_peer`. A command's wrong answer in a script now fails the run too. | Stricter. The finding stays, and both judges make it. |

The planted history `successor_set_aside_answered` had not followed the contract by which a death may set aside one answered message for each thread, and so failed.
It now has two for one thread, and its sound twin has one.
