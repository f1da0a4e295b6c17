# Tests that changed with the client library of 3.0.0

| test | it demanded | it demands now | why that is as strict |
| --- | --- | --- | --- |
| `Lineages.MessagesAndNoticesOutlastADepositionInTheNextLineage`, `OwnerThatLivesOn.MakesTheSpoolInexactForItsTwin`, `PausedOwner.KeepsWhatMayBeTheLastCopy*/1` | An owner that was silent while a twin took over gets its last copy without a flag. | It gets the same message, flagged. | The missing flag was the bug. All else is unchanged. |
| `Relays.FirstSuchCommitThatMeetsAMateOfVersion1IsDroppedAndThenRefused` | The table and relaying are refused beside a mate of 1.0.0. | Deleted. | No such mate can join any more. |
| `Workers.CommitThatNamesAnothersAssociationIsRefusedWhole`, now `ProgressOrPlainSendOnAnothersAssociationIsRefusedWhole` | Beside a mate of 1.0.0, a commit that sends on another worker's association is refused whole. So are a plain send and progress there. | The last two, and the commit with that progress now has a send of the worker's own, which must not leave. | Such a commit is always relayed now. That a refused commit has no effect is still shown. |
| The simulator's application | No spool gives an instance a letter that it has asked to release, unless it was deposed. | Nor unless the library has said that this release has failed. | The library used to call such a release held though no gateway had it, which was the bug. A failed release must still come again, and one that succeeded must not. |
| `Site.OwnerThatLearnsOfItsDepositionAfterATakeoverCannotTellWhatWasSent`, now `*IsToldWhatWasAccepted` | A send that the gateway had accepted comes back as unknown, and also reaches the peer. | It reaches the peer, and does not come back. | The notice was the bug. `UnheardAcceptance` shows that a send which was dropped still comes back. |
| `Site.KnownBugStallIsToldWhenStuckPeersHoldAllSendMemory` | It had to fail. | It passes, unchanged. | |
| `TwoPairs.*` and `OnePair.*` of a library that is not told its pair, `EndpointOfAPair.*`, three mutants of that guess, and `test_start.py` | Such a library takes a pair only if all endpoints agree. The known bug demanded that it take none. | It cannot be opened (`test_an_application_that_names_no_pair_is_not_opened`). One that is told starts beside any silent endpoint, and refuses another pair. | That is what the known bug demanded. The guess is deleted. |
| Rigs that named no pair | | They name it. | Nothing that they check has changed. |
| `BesideAStuckPeer.KnownBugDeadlyMessageIsSetAsideThoughNoWorkerLivesForOverThreeSeconds`, now `OutsideKillsMakeAMessageOnlySuspectAndLoseNone` | It had to fail: with workers that are killed every 3 s, only the deadly message is set aside. | In the same history the deadly one is set aside in the end, and the innocent one is still there exactly once. | No design can always tell the two: see [limits.md](limits.md#a-message-is-blamed-for-outside-kills). |
| `test_commits.py`, `test_requests.py`, `AsideTest.AnImportWithABadLine*` | The reason is `deadly`. | It is `suspect`. | Only the word has changed. A new test imports the old one. |
| `DeposedWithASend.GetsItBack*` (two), `LastCommits.WorkerBetweenGenerations*`, `LastCommits.SendOfAnEarlierGeneration*`, `Relays.ConfirmationOfOneWorkersSend*` | A send on an association that is not the instance's own comes back at `Lost`, without a flag. | It comes back, flagged. | The association's owner may have had its notice. All else is unchanged. |
| `SpoolReleases.LaterOneFailsAtADepositionThoughAnEarlierOneHolds` | The twin's spool also has a send that the living former owner has had back. | It has the same messages, without that send. | The repeat was the bug. `WorkersNotices.SpoolHasWhatADeadWorkerHadNotReceived` shows that none is lost. |
| `tests/promises`, `Protocol()` | Its messages bore the payload protocols 3 to 62. | 118 and 160 take the places of 18 and 60. | Those two declare S1AP and NGAP, which the pair now shuts down while no application runs. There are as many values, and the hash covers them as before. |
| `tests/operations`, `FarPeer` | Its messages bore the payload protocol 18. | They bear 3. | 18 declares S1AP, which the pair now shuts down while no application runs. `test_shut_windows.py` stops the application to shut a window, and checks the same as before. |
| The simulator's application, again | It forgot its open releases at `Lost`, so a failure that the library told afterwards counted as a repeat. | It keeps them until their outcome. | Only a release that the library has called failed may come again, as above. |
