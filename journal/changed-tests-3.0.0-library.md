# Tests that changed with the client library of 3.0.0

| test | it demanded | it demands now | why that is as strict |
| --- | --- | --- | --- |
| `Lineages.MessagesAndNoticesOutlastADepositionInTheNextLineage`, `OwnerThatLivesOn.MakesTheSpoolInexactForItsTwin`, `PausedOwner.KeepsWhatMayBeTheLastCopy*/1` | An owner that was silent while a twin took over gets its last copy without a flag. | It gets the same message, flagged. | The missing flag was the bug. All else is unchanged. |
| `Relays.FirstSuchCommitThatMeetsAMateOfVersion1IsDroppedAndThenRefused` | The table and relaying are refused beside a mate of 1.0.0. | Deleted. | No such mate can join any more. |
| `Workers.CommitThatNamesAnothersAssociationIsRefusedWhole`, now `ProgressOrPlainSendOnAnothersAssociationIsRefusedWhole` | Beside a mate of 1.0.0, a commit that sends on another worker's association is refused whole. So are a plain send and progress there. | The last two, and the commit with that progress now has a send of the worker's own, which must not leave. | Such a commit is always relayed now. That a refused commit has no effect is still shown. |
| The simulator's application | No spool gives an instance a letter that it has asked to release, unless it was deposed. | Nor unless the library has said that this release has failed. | The library used to call such a release held though no gateway had it, which was the bug. A failed release must still come again, and one that succeeded must not. |
