# `history` named the wrong primary after the arbiter was restored

Found by a tester. Status: mended.

**How it showed.** The arbiter was restored from a copy, and the pair started anew in epoch 1. `history` gave the copy's epoch 6 as the current one, and the runbook says to start that machine first.

**Cause.** All entries were sorted by epoch, although epochs compare only within a cluster.

**Fix.** The history is read with the record, and has only the entries of its cluster. A record of another cluster begins an entry even if its epoch is the same.

**Test.** `ArbiterTest.HistoryHasOnlyTheEpochsOfThePresentCluster`, with both arbiters.

**Cost.** One more read. The former cluster's epochs are no longer shown. Like the gateway, `history` now fails if the record names other nodes than the file does.

Attacked: on real programs, `history` ended with the present epoch after the arbiter was wiped, restored or moved, also with etcd, a spare, and entries that c223497 wrote.
