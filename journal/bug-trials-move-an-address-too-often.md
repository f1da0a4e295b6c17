# The new trials moved an address too often

**Found by** the outside test of the changes to the verdict. All three finds were caused by those changes, and were never released.

| find | how it showed | cause | fix |
| --- | --- | --- | --- |
| verdicts-4 | With a pool and one new association a second, the pair was protected at 35 looks of 300, and moved an address 22 times in 30 s. | An association counted as accepted only if the file had its listener. A pool's are permits, so each peer's source port was a new service. | It counts as accepted unless an application or a dial has opened it. |
| verdicts-2 | Eight listeners that got their first peers 4 s apart moved an address 18 times in 30 s. Loss beyond the router moved it 20 times in 58 s. The manual tells an EVPN fabric to allow ten in three minutes. | Only short pauses limited the trials for new services, and those of `HolderTrial`. | New services get three trials in three minutes. A `HolderTrial` that blames nobody is repeated once in that time. While both machines lose much, a search for a lost peer takes ten failed rounds, not four. |
| verdicts-3 | Beside a mate of 3.0.0, a peer's silence was blamed on the upgraded machine of a pair with a pool. | Only the new machine left the backends' answers out. | It counts them while its mate does. |

**Cost.** A fourth new port within three minutes leaves the pair partly protected until its turn, or until `doctor`. A holder's port that turns bad within three minutes of the peers' own loss is found that much later.
The kinds of trial still share no budget, and those after a fault can exceed the ten moves, as they did before.

**Tests.** `ServiceOfAssociation.*`, `ManyNewPorts.*` and `HolderOfFloatingAddress.KeepsItsRole*`. verdicts-3 has only the find's script.
