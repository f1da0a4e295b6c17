# A second pair of the same name took a live pair's record

Found by the outside test of the guards. Status: mended.

**How it showed.** The live pair lost etcd for 25 s. The second made a cold start in its record, and the live pair ended its lineage.

**Cause.** The guard compared the nodes' names, and `hitless init` always calls them a and b.

**Fix.** The record names the pair's key by a digest. A record is ours if it has one of our keys or one of our admin addresses. One of an earlier version has no key, and must have one of our hosts.

**Rejected.** Addresses alone: a pair could then change neither `ports.admin` nor both management addresses.

A lead of the same test held too. With the longest names a swap did not fit the 2 KiB that the embedded arbiter read of a datagram. Both ends now read all that UDP can carry.

**Tests.** `ARecordIsAnotherPairsIfNeitherItsKeyNorAnAddressIsOurs` and `TheLargestRecordFits`.

**Cost.** The record has the key `key`, which earlier versions ignore. A pair cannot change its key and both addresses in one step.

**What the outside test of the fix found.** An idle pair never rewrote its record after a change of key, so it refused that record after a later change of `ports.admin`. The primary now renews it: `test_the_record_of_an_idle_pair_names_its_new_key`.

The outside test of the operator's tools then restored etcd from a snapshot that was older than both a change of key and one of `ports.admin`. The pair refused its own record, and could no longer take over.
A foreign record that was written to another store now counts as none, as no pair trusts it anyway. A record of the cluster that the client last read is ours, whatever it names. `ARestoredRecordWithAFormerKey*` is the test.

That fix let a waiting namesake take the restored record before its owner had written it again. It was a lead of the same test, and `APairThatWasRefusedARecordIsRefusedItsRestoredCopy` is its test.
A client that was refused a record, and has never had one, now goes on refusing its restored copy, and an emptied store for 5 s. A machine that has never seen a record leaves any restored one alone for 3 s (`Pair.ThatHasNeverHadARecord*`).
A lone primary writes no record again, so a namesake still takes an emptied store from that.
