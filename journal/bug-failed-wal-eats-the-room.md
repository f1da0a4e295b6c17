# A failed WAL ate the room that was made for it

Review: B14. Status: partly mended.

**How it showed.** A lone primary with 20 MB of state had a full disk. 180 MB were freed in steps of 15, and twelve useless segments took it all.

**Cause.** Each retry began a new segment, and failed ones were removed only once a later one was whole.

**Fix.** A retry that fails before it is whole is removed at once, if the WAL has been whole before. No output has relied on it.

**Test.** `WalOnDisk.MendsWhenRoomIsMadeALittleAtATime`.

**Cost.** None that we know of.

**Still open.** A WAL that has never been whole still eats the room (`WalOnDisk.KnownBugThatWasNeverWhole*`). Our first fix removed those retries too, and the simulator then found a message whose only copy on a disk was in one.

Nothing limits spools, so they can fill the disk. A lone primary then confirms no owner, and only an owner can read and release a spool. Traffic stops, and nothing is lost. The way out is
`hitless spool export` and `remove`, or the mate's return. `WalOnDisk.KnownBugSpoolThatFillsTheDiskCanBeRead` shows it. We tried no fix. Refusing to write a spool would risk its messages.
A reserve that is freed when the WAL fails would have to hold `wal.slack` and twice the state, for as long as the spool is read.

Attacked: only read. To let a twin read a spool unconfirmed would let both twins read it, so that was not built.
