# The tests that changed with the last wrong answers

| test | before | now |
| --- | --- | --- |
| Four expected failures: `*DoesNotComeBackToItsSenderToo` (two), `*DiesJustAfterTheRelease`, `*_is_flagged_when_it_is_fed_back` | They failed. | They pass. `NoticeThatIsCommittedBesideAnOpenOne*` now leaves a copy of the lineage, and counts the notices in the spool too. With no copy at all, nobody can know of the commit. |
| `RelayedSendWhoseNoticeIsCommitted.NeverComesBackToItsSenderUnflagged` | It allowed a flagged repeat. | Deleted, since its neighbour allows none. |
| `SilentOwner.LeavesToTheSpoolWhatThePairHasKept`, `ASkippedMessageReachesNoInstanceUntilItIsFedBack` | The notice, and the fed message, had no flag. | They have it. `GetsItsSendsBackUnflaggedIfTheSealShowsNoLaterOwner` is new. |
| `WorkersSpool.HasTheMessagesOfAWorkerThatHangs*` | The hung worker got its message too, flagged, because the tests' gateway said that it had kept nothing. | That gateway gives the real answer, so the message comes once. |
| The simulator's ledger | A living writer had to get each unconfirmed send back from its library. | A relayed send, or one from before a deposition, may be released from a spool instead. No loss is excused by that. New: a notice that was committed must not come back unflagged, nor at all for such a send while the disks are intact. |
| `sim.known_bug_empty_spare_is_awaited` | One seed, since redrawn. | `AsksForASpareThatItAwaitsThoughTheRollLacksThat` scripts it, and `sim.survives_medleys` judges all of its seeds again. |
| `sim.known_bug_stall_on_slow_cores` | One seed stalled. | Deleted. It was only redrawn, so its row stays. `sim.known_bug_storms_on_slow_cores` judges that seed again. |
| `sim.known_bug_needless_damaged*`, and `--listed` | Two seeds, since redrawn. | `BrokenCatchUp.*` script the history and its opposite. Every seed of the ordinary tests is judged, and the option is gone. |
| `sim.admits_a_standby_by_the_frontier_of_the_note` | A seed that passed without the fix. | `AdmitNoStandbyThatLacksWhatWasCommittedWithoutOutput` fails without it. |
| `HasWitness` in `check.cc` | A tenure without messages was a witness in any lineage. | Only in that of its checkpoint's first ancestor. It can no longer accuse a lineage in which no tenure of that line had a message, where it could not tell before either. |
| The simulator's `rolled_back` and `forgotten_*` | Excuses that nothing set. | Deleted. |
| `Aside.window` of `tests/exec_pair`, and `Compatibility.FramesFromAGateway*` | The first line of a plain export; `Kept` of 8 bytes. | That of `--retained`, which always has one; 9 bytes, in a frame that no release has. |
