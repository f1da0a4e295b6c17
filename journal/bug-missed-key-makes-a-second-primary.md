# A machine that had missed a change of the key deposed the primary

Found by the outside test of the operator's tools. Status: partly mended.

**How it showed.** The pair's key was changed while one machine was away, and etcd was restored. That machine booted with its old key, and made a cold start after 15 s. All calls dropped. With spares it took its side's addresses from the holder.

**Cause.** Heartbeats and the search are signed, so the living primary counted as silent. A restored store has no record that could have refused the key.

**Fix.** A broadcast now ends in a mark, a checksum of the pair's name and service addresses. A frame with that mark and a wrong tag, or a refused heartbeat from the mate's address, shows a machine with another key.
A node that hears one asks back, so that it is heard too. While it has no record, it takes no addresses and begins no lineage.

**Cost.** Anybody on those segments can fake the mark, and so keep a pair that has no record from starting. They could already take its addresses.

**Test.** `ReplacedMachine.ThatHasAFormerKeyAndNoRecordWaits`.

**Still open.** An arbiter that is put back under its old identity has a record with the old key, and the machine acts on that: `ReplacedMachine.KnownBugThatHasAFormerKeyAndAFormerRecordWaits`.
To wait despite a record would let any machine with a wrong key prevent every cold start. The mark would first have to say whether its sender is a primary.
