# One flipped bit in the record renamed the living lineage

Found by the outside test of the disks. Status: mended.

**How it showed.** After one bit had flipped in the stored lineage, a planned switchover gave the application `Lost` and `Down`, though its association lived. A standby that restarted could not rejoin.

**Cause.** The record had no checksum, and both nodes took it for another cluster's, although it named their own incarnations.

**Fix.** The record's JSON has a CRC32c, which the gateways write and check, so it covers etcd too. A damaged record counts as none, and the pair restores it as it would in an empty arbiter.
A record of 2.0.0 has no checksum. It counts as damaged if it differs from the trusted one in its lineage, but not in its primary, its sequence number and its WAL.

**Tests.** `StoredRecord.IsNeverMisreadForAFlippedBit` and `ForgetfulArbiter.RenamesNoLivingLineageByAFlippedBit`. Both original cases pass.

**Cost.** An embedded arbiter of 2.0.0 logs every renewal of such a record. A record can no longer be edited by hand, unless its checksum is taken out.
