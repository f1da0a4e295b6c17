# The last wrong answers of spools

Each of these was a party that acted on its own copy, where the rule is to act on evidence from outside it. [The sends in doubt](sends-in-doubt.md) have an entry of their own.

## A message that is fed back is always flagged

A `maybe_seen` line of `spool export` lost its flag on the way through `import` and `feed`. To carry the flag needs a new field in the item, the fact, the delivery, the frame and the spool, and one of those has no spare bit.
But the flag would be true of nearly every such message: it was read by a program that died, or was in hand when one did, or has been outside the pair. A fed message already has a TSN that no peer can send, so the library flags those. No format changes.
The cost is a needless flag on an `unread` one.

## A spool goes only when its release is saved

The shelf removed a file as soon as the log in memory said so. After a power cut the seal was on the disk, the file and the release were not, and the spool was `damaged`.

| option | outcome |
| --- | --- |
| Pass on the sealed copy's unsettled releases too. | Rejected. It must wait for the seal, and is wrong for a partial copy and after a machine was given up. |
| Tell the shelf of releases only behind the gate. | Rejected. A reading would wait a sync longer, and a follower has no gate. |
| **The shelf removes nothing until the primary's gate has passed what it was told.** | Chosen. The other machine no longer removes on its own copy of the log, but on the primary's word, as spares always did. |

The follower was the half that the known issue had not named: it removed its file even earlier, and then told the primary to do the same.

## A partial copy stood for a machine that was given up

`--class relays --seed 110` lost a SACKed message. The seal's `covers` took the stamp of a partial copy, which had not got to a chunk behind a hole. The machine that was given up came back with that message and a lower stamp, and its spool was removed as covered.
After a machine is given up, only a whole copy now covers. The returning spool is kept as `late`.

## The record names a spare that is awaited

An idle spare with an empty disk calls only a pair whose record names it, and an arbiter that was put back names too few. The primary now writes the machines that it awaits into the record, if the roll would not make them call.
To enter them in the roll itself would turn a lineage that is unknown into one with known holders. To drop the older rule would leave a record that loses the new field with no call at all.

## A lost last file is `damaged`, though the other disk may have everything

This was a lead, and no design can remove it while output may go on with one disk.

Let A's disk be ahead of B's, as it may be by any amount after 2 ms. In the first history A syncs a message into its last file, the SACK leaves, and the power fails. In the second the power fails just before that write. A check of the file system then takes that file in both.
Whatever A had synced beforehand, such as a mark that it goes on alone, is in both, and B's disk is the same. So the remains are equal, a SACKed message is lost in the first, and the second must be told the same.
A mark could only make it rarer, for one more sync whenever a disk is late. `damaged` means that something *may* be missing, and the spool still gives all that the other disk has.
