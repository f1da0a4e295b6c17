# Releases are kept for as long as a machine may need them

The rules for forgetting were replaced: [a released seal stands for the names](seal.md).

**Decision.** The log keeps every released name, in pieces of 16,384 that are stored, sent and restated one at a time. Only the primary forgets, by a fact, and a whole lineage at once.
It forgets a lineage when no machine can hold a copy of it any more, or when the memory is full, which it logs.

## The problem

[A release names what its reader was given](pair-owns-its-spools.md), so that a copy which turns up late repeats nothing. The names were one value of at most 5 MiB, because each snapshot restated them in one step.
We had called that bound a limit of any design, and [the challenge](limits-challenged.md) refuted it twice.

- Sends beyond the 262,144th of one lineage got no name, silently. That is 9 s of the rated load. Even the next instance, reading the same file, got them again.
- When the names were full, the oldest lineage went first. That is just the one which an absent machine holds.

## Many sends

Only the last option was built.

| option | why not |
| --- | --- |
| A range of request numbers for each association | A number does not name a send. After a WAL was resumed, two copies can have different accepted sends under one number, and a spool of 1.0.0 does not say whether that has happened. A partial or damaged copy also lacks sends in the middle of a range. In each case the range would hide a send that nobody was given, so it turns a flagged repeat into a loss. |
| The same, with the instance in every send | It costs 8 bytes on every live send, and the files of 1.0.0 lack it. |
| A place in the file, and a file of digests once the spool is removed | The release then holds only on a machine that has that file. The standby may not have fetched it yet. |
| **Every digest, in pieces** | It takes 8 bytes for a send that took at least 65 of `send_memory`. |

Five places had relied on the bound, and each now works piece by piece.

- **A release** with more names goes in parts. The log holds the parts aside until the last is settled, so a reader that is deposed in between has released nothing, as it is told.
- **A snapshot** restates the pieces by serial number. A piece that grows gets a new number, so the walk ends with all of them. Up to 1 MiB travel in the snapshot's last fact as before, which a mate of 1.0.0 skips.
- **A spool's head** takes several frames, and several messages between machines.
- **The next lineage** takes over one piece at a time, and only the names that it lacks. Before, two copies of a lineage passed every digest on twice, so the list doubled with each lineage.
- **The shelf's filter** adds only new pieces. It was built anew ten times a second.

## Which lineage goes

A lineage can be on the two machines that hold the sides, and on any machine that has lost a side since it began. The record notes the first lineage since the last such change (`same_holders_since`).
If that note is lost, as when 1.0.0 writes the record, more is kept. A pair without spares needs none.

While both holders are present and have no spool of a later lineage, only a backup can bring it back. Those lineages are kept whole too, within the memory below and a 32nd of the smaller disk, and always the newest 5 MiB.
Older ones were forgotten, and a spool from a backup then repeated its messages. They now shed only the digests of sends, checkpoints and entries. Their ranges of messages and the names of their spools stay while there is room, at 24 bytes for each association.
At first only 5 MiB were kept whole, for fear of large snapshots, and a WAL from a backup then repeated sends and checkpoints (`Forgetting.SparesTheSendsThatABackupMayHold`). The price of keeping them is 8 bytes in memory and in each snapshot, for each send or entry that was ever released.
All others are kept up to 256 MiB, plus 3/8 of `receive_memory`, plus 1/8 of `send_memory`. That is what the fullest lineage can need, and 4.2 GiB by default.
Beyond it the *newest* go first: an absent mate has seen no lineage that began after it left. [What is left](limits.md#a-release-is-forgotten) needs ever more lost machines.

## Tests

`ManyReleases.*` has 263,144 sends, a late copy and a further end of the lineage. `Forgetting.*` has the order, and the snapshot.
`UnsavedSpoolAndDisk.MayBeOnAnAbsentMate*` shows with real nodes that 7.5 MiB are kept while the mate is away, reach it, and shrink to 5 MiB once it is back, if a disk is small.
