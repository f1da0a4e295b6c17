# A machine that had missed a change of the key deposed the primary

Found by the outside test of the operator's tools. Status: mended.

**How it showed.** The pair's key was changed while one machine was away, and etcd was restored. That machine booted with its old key, and made a cold start after 15 s. All calls dropped. With spares it took its side's addresses from the holder.

**Cause.** Heartbeats and the search are signed, so the living primary counted as silent. A restored store has no record that could have refused the key.

**Fix.** A broadcast now ends in a mark, a checksum of the pair's name and service addresses. A frame with that mark and a wrong tag, or a refused heartbeat from the mate's address, shows a machine with another key.
A node that hears one asks back, so that it is heard too. While it has no record, it takes no addresses and begins no lineage.

**Cost.** Anybody on those segments can fake the mark, and so keep a pair that has no record from starting. They could already take its addresses.

**Test.** `ReplacedMachine.ThatHasAFormerKeyAndNoRecordWaits`.

**An arbiter that was put back under its old identity** has a record with the old key, and the machine acted on that. To wait for any machine with another key would let one that is merely misconfigured prevent every cold start.
So a query now says its sender's role, as a heartbeat does, and both are read though they do not verify. A node that hears such a primary ends no lineage, and takes no addresses that it has not had.
A forger on those networks can so hold up a cold start, but no takeover. A primary of 2.0.0 is heard only by its heartbeats. The tests are `ReplacedMachine.ThatHasAFormerKeyAnd*`.
