# The audit aborted a primary, and a last machine never started

Found by sweeps of the simulator over fresh seeds. Status: mended. None of the fixes costs anything at the default timers.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `OutputWaitsWhileAnAdmissionMayLand` (`--seed 881081`) | In an outage of the arbiter, the primary had gone on since its follower had declined an admission. That follower's next incarnation declined too, and so replaced the word on which the primary relied. | That word is kept while it is relied on. | `FollowerReturns.AndItsNextIncarnation*` |
| `NamedWalIsWritten` (`--class stops --shards --seed 2703310516`) | Without `wal.always`, a successor begins a WAL for a mate that is stopping. It noted that only in its second step, by when the mate had crashed and returned. | It notes that at once. | `Pair.SuccessorOfAStoppingPrimary*` |
| The last machine stayed joining (`--class stops --shards --seed 2703272294`) | With the least `vacant_after_ms`, and an arbiter's timeout below the heartbeat interval, its tenure lapsed at each poll. So it never counted as having listened for its mate. | It asks the arbiter before the tenure ends. | `Pair.LastMachineMakesAColdStart*` |
