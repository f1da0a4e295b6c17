# A record that was written again made every swap fail

Review: B62. Found by an outside review. Status: mended.

**How it showed.** After `etcdctl put` of the record as it was, the pair said "protected" and nobody could take over.

**Cause.** A reading with the known sequence number and another revision was neither accepted nor taken for a reset. Swaps went on naming the old revision.

**Fix.** It is a reset, so the pair restores the record once both nodes agree. A mate that has seen only the new revision takes the old one from the heartbeats, and then finds the reset too.

**Test.** `Pair.RecordThatWasWrittenAgainUnchangedCanStillBeSwapped` and `Pair.RecordThatWasWrittenAgainIsRestoredWithAMateThatNeverSawTheOriginal`.

**Cost.** A lone primary cannot use the arbiter until it has a mate, as after any reset.

**What failed.** Simply taking the new revision would be unsafe: the copy may have overwritten a takeover that this node has not seen.

Attacked: with etcd under load, the same record and an older one were put again four times each, and then the primary was killed. No call dropped. A restart of the standby before the restoration ends the lineage, as after any reset.
