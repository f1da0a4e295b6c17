# "Protected" though the standby had other settings

Review: B57. Found by an outside review. Status: mended.

**How it showed.** With another service address on the standby, `drain` dropped every call. The status counted on steering that only the primary had, and ignored limits that differed. A restarted standby had no socket for the associations of a listener that had been removed.

**Cause.** The self-test compared only listeners, dials and keys. Sockets followed the file, and the estimate of stalls followed the primary's file.

**Fix.** `node::AssociationNeeds` walks each node's copy. An association with none of the node's addresses and an unknown one is a flaw, and one over plain IP makes the host open its sockets.
Heartbeats carry the steering, and a digest of the limits, peers and permits. Stalls are estimated from the survivor's steering.

**Test.** Four cases of `tests/operations/test_differing_machines.py`.

**Cost.** Limits that differ on purpose now leave the pair unprotected. The walk looks at 8,000 associations a second, so among 200,000 a single odd one is found after up to 25 s.
