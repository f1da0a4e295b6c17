# The last sweeps of the simulator

A million fresh seeds were asked for. **About 290,000 ran on the last two builds of the product, and 104,000 of those on the very last. One of these loses a message, and is open.**
A seed takes 0.12 to 0.18 s, so a million take 33 to 50 hours of one core, which the machine did not have beside the real runs.

Half of each range had `--shards`. *Drawn* seeds choose their own class, and `tools/sweep_seeds.py` gives each class a like share of the time.

| build | seeds | failures, apart from those of `slow-cores` and `chokes` |
| --- | --- | --- |
| 0e21953c | 37,544 swept from 4100000000 | One spool was not called `late` (mended). Two notices came twice ([a limit](limits.md#two-workers-both-get-a-lost-sends-notice)). One stall in `surges`. |
| f48566bd | 8,976 swept from 4200000000, without `slow-cores`, `chokes` and `unasked` | One stall in `surges`. |
| d014094f | 142,000 drawn, from 5000000000 and 5050000000 | none |
| | 45,222 swept from 5100000000 | `resets` 5100016186 gave flagged messages out of order (mended in 69486e1d). One stall in `surges`. |
| 69486e1d | 63,000 drawn, from 5200000000 | none |
| | 40,686 swept from 5300000000, without those three and `storms` | The two below. |

On d014094f, `slow-cores` failed 75 seeds of 532, and `chokes` 33 of 354. By their messages they are the known issues of those classes: stalls, four dropped standbys and three timeouts. We did not trace each.
The stalls in `surges` took 3.03 to 3.18 s, and are the known fault amid bursts.

## The two that are open

Both fail on 0e21953c too. They were found too late for a mend to be proved, so their tests pin these seeds.

**`stops` 5300028761: a node stops with the only copy.** `wal.always` is off. A is paused as the primary, and B takes over. B's WAL is then put back to an old copy, so the lineage ends and B's spool lacks letter 530.
A is asked to stop while it is paused. It wakes, and exits within a millisecond, with that letter in its memory. The peer had sent the letter to A during the pause, so we take it that A read it on waking, after it had decided that its WAL was whole.
We did not trace that in `Departure`, nor whether the default settings can do the same, nor whether the spool was called damaged.

**`verdicts` 5300007343: the blame outlasts the repair.** A's port loses half of its packets, and A gives way. Five seconds after the repair the verdict still blames it. It errs towards "unprotected". We did not trace why.
