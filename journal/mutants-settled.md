# The planted bugs that had never been settled

**Result.** 85 were planted on 11088ba9: the 60 that [the last attempt](must-holds-of-the-data-path.md#the-mutants) left open, and the 25 that were added since. 67 were caught as their table said. Ten got through, and now have a test. Six were caught, but not as their table said. **Two still get through.**

## The method

`make mutants` compiles each by itself, which would have taken hours of a crowded machine. So we compiled them all into one scratch build, each behind a switch in the environment.
One run of each suite, with no bug switched on, noted which cases reach a switch with a different outcome. Only those cases then ran with the bug. Each case that caught one had passed without it.
For `hitless exec` we ran the likeliest files first, and then most of `exec_pair` with all six survivors together.

This does not show that each `wrong` still compiles without a warning. The other 317 were not planted again.

## Those that got through

| mutant | why | the test now |
| --- | --- | --- |
| `admission-is-not-noted` | Its test stayed away for so long that a later rule refused the resumption anyway. | `AwayFor.*` also returns after 400 ms. |
| `wal-is-resumed-by-any-store` | Only one machine returned, so the lack of its mate's vote decided. | `WalAfterARestoration.IsNotResumedByTheFormerStoreThough*` |
| `restored-record-passes-for-the-former`, which was `lineage-takes-a-forgotten-name` | Names no longer rest on that count, but a record's home does. | `WalAfterARestoration.UnderOneIdentity*` |
| `lineage-takes-the-next-epoch` | The test compared whole lineages, which differ by their random ids. | `*OfItsAbsentMate` compares the numbers that name messages. |
| `successor-forgets-the-waiver` | The successor had waived its WAL again before the test looked. | `OptionalDisks.*InTheVerySwapOfATakeover` |
| `single-gateway-outstays-its-lineage` | No seed reaches it any more. | `Pair.SingleGatewayThatIsProvenStale*` |
| `resumed-lineage-is-exact`, `never-sent-though-a-wal-may-revive-it` | Only what version 2 has stored reaches them. | `LastPrimarysSpool.*`, `ReturnedQueue.CallsNothingNeverSent*` |
| `full-disk-takes-the-stock` | The backlog's reserve adopted the files. | `WalOnAFullDisk.KeepsItsStock*` |
| `exec-lets-an-ended-association-take-an-address` | Its test reaches the rule, and passes either way. We did not find why. | `ListedByTwo.*` |

## Those whose table was wrong

| mutant | now |
| --- | --- |
| `old-pass-counts-for-ever` | It names `health`, where its test had moved. |
| `wal-stops-when-gating-begins` | It matters only without `wal.always`, so it names `pair_in_memory`. |
| `spool-is-discarded-for-a-partial-copy` | 400 seeds of `spares` missed it. 3 of the 250 with varied settings caught it, so it names those. Other seeds may miss it again. |
| `deposed-node-discards-its-copy` | An earlier assertion, `WalOutlastsKeptCopies`, fires first. `deposed-node-puts-its-copy-by` makes the later one fire. |
| `knock-ends-failsafe-mode` | A case of `pair` fails, but its assertion cannot fire: the promise also covers the next sequence number, which hides one knock. So it names none. `knock-voids-the-standbys-promise` makes it fire. |
| `stopping-primary-leaves-without-its-wal` | A later rule made it harmless. It is aimed anew, and five cases of `node` catch it. It no longer names the simulator, on which the new one was not tried. |

`plant.py` also asked for targets that do not exist, for `client` and for any single file of a suite. So `make mutants` could not have finished.

Three more were fitted to code that had changed. `aside-shows-what-is-parked` and `dead-peer-ends-every-trial` are still caught. `snapshot-ignores-overtaking` has not been planted since.

## Open

- `exec-goes-on-without-first-writes-that-found-no-room`. The credit stops a program before any write is left out, so no test that we ran reaches the rule. A small send buffer did not, nor did a process without descriptors. Several threads that see the same last credit may.
- `first-answer-clears-a-machine-in-doubt`. It passes the 102 cases of `node` that reach it, and 490 seeds of `churn`, `ports` and `verdicts`.
