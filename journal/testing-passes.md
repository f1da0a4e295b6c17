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

## What the fixes broke

Most of the 27 finds of the last six passes were made by the fixes themselves. The commits that mend those have had no pass of their own: 8f808e4f, f018155f, 4e89ccd1, 0ecc7581, 5321b1f1, c0e2e39d, 71d40693 and all after it.

One such find stays, with its fix. A machine whose copy is later than the record now ends that record's lineage at once, and so can end a sound primary's. Before, it gave that copy up for a stale primary, and about 1,000 SACKed messages were lost without a word.
The cure to try: a joining machine first listens and searches, and stands down for a primary whose own record is not behind its copy.
Two other open finds of that pass share a cause. `Tenure` heeds the search only when there is no record, so an older or former record gives a replaced machine its addresses back.

## The project's own runs

```sh
tests/promises/run.py . OUT upgrade --old CHECKOUT_OF_c1eee994 --seed 270109       # at 71d40693
tests/promises/run.py . OUT resume --set associations=400 --seed 270109            # at 71d40693
tests/promises/run.py . OUT workers relays exec exec-twins spool chaos --set seconds=40 --seed 270109   # at 093d8e77
```

All passed but `exec`, where one peer's messages waited 3.3 s in `deaf_peer end_program crash`. c1eee994 passed with that seed, but has the same stall: four of that fault in a row gave 3.0 s there and 3.3 s here, and on both the script waited in vain for the program to catch up.
`resume` had no message missing after 62 s of quiet. That is one run, so the 209 that an earlier one missed after 4 s are still not proved to have been only late.

At 71d40693 the simulator passed 200 fresh seeds of each of its 29 classes, with and without `--shards`: 11,600 in all, from 2701100000 in steps of 10,000.

## Leads

- With an older arbiter and a stale primary, one run on overloaded cores at 8296f342 showed 20 rewritten TSNs. That case has had no clean run from outside since its fix.
- `hitless-sim --class spares --seed 2210146523` once never regained redundancy, on a tree between commits. A spare had made a cold start, the arbiter was wiped, and a paused primary woke and restored its record.
- At the rated load, with 300 MB held and a power cut, sends once waited 8.5 s.
- A second ASP Up drops registrations from the transcript that osmo-stp keeps.
- A gNB's second association may fail its replay once its first has closed.
- A deposed twin that wakes can write a few records out of order, and Kamailio's children outlive a killed `hitless exec`.
- The WAL that a return to an earlier version leaves behind may repeat messages, or revive a block.
- `tests/monitoring/watch_alerts.py` fails: `HitlessUnfit` fires in an outage of the arbiter, and `HitlessApplicationStalled` for a dead application.
