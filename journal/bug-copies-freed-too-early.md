# Copies were freed too early

Review: B12. Found by an outside review. Status: mended.

Each of the three takes several failures, and was found by reading. None was seen to lose a message in a run.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `partial_copy_dropped` freed a quarter of what the first copy had held. | Reuse had moved those payloads into the second copy, which is the one that goes. | A copy without room is freed only if the primary says that its WAL is whole. Otherwise it goes to a provisional spool. | `Returning.CopyThatFindsNoRoom...` |
| A node that had caught up freed its old copy, though the new one had a commit that the primary's WAL might lose. | A snapshot leaves out what is committed. | Old copies and provisional spools stay until the node is admitted. A successor then goes on from that commit. | `Returning.OldCopyStaysUntilTheNodeIsAdmitted` |
| A message whose first fragments were in an old copy, and whose last were in a partial one, was in neither spool. | A step of the snapshot could end within a held message. | A step ends only between messages. | `Rejoin.MessageIsNeverRestatedInPart` |

**Cost.** Heartbeats have one more flag. A primary of an earlier version does not set it, so its mate always spools. An old copy takes memory for as long as an admission waits.
One step of a snapshot can be a whole message, of up to 1 MiB.

**Rejected.** Dropping the smallest copy still drops payloads. Always spooling would fill the disk on a link that stays too thin.

**What remains.** A WAL that is put back can forget fragments that no other copy has either. The application is told. That is [open](bug-message-split-by-old-wal.md).

Attacked: read, and the mutant `copies-are-freed-before-the-admission` was planted and caught. Nothing broke.
