# A program that reads no spools never heard of its failed sends

**Found by** the work on [one instance at a time](sends-in-doubt.md#one-instance-at-a-time), which listed it as a cost (K9).

**How it showed.** The owner slept over the lineage's end, and its twin was told of the spool. The owner's library then left its sends to that spool, which nobody read.

**Cause.** A reader claimed the spool when it announced it, whether or not its application would ever read.

**Fix.** The claim begins with the first `Read`. The reader then gathers the other instances' reports again, so it leaves out what they have given meanwhile.

This had been rejected twice, because the second reports might not fit the checkpoint that `Spooled` has given. But a reading may always break off. So if the checkpoint differs, `Spooled` comes again.

**Cost.** The first `Read` takes one more round trip for each instance, and waits again for one that is silent, for up to 1 s.

**Tests.** `SilentOwner.GetsItsSendBackThoughItsTwinWasToldOfASpoolThatItDoesNotRead`, and the random `LastCopiesHistory.*`.
