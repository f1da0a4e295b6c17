# Two tests of the engine passed only in the first shard

Found by the outside test of the core's mends (engine-5).

**How it showed.** `sctp.sharded` never ended, in `Receive.EndlessFragmentsAbort`. Behind that, `Takeover.SendThatNeverLeftGoesBeforeAllAssociationsWithLaterTraffic` failed.

**Cause.** An association's shard follows from its tag, and the derivation of tags had just changed. Both tests rested on being in the first shard. One read a counter within a turn, though the other shards hand theirs in at its end. The other expected one order among the packets of all shards. The gateway was right in both.

**Fix.** The first test tells a refusal from the store. The second compares the packets of one shard, which without shards are all. Both pass with one to four shards.
