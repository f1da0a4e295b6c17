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

## A copy says how far the log was revealed

Two wrong answers had one cause. A mate gets the primary's memory, so its copy can be ahead of a lone primary's disk, by facts that nobody was told of.

- If that copy was partial, `HasGap` called the deliveries in between lost, and the spool `damaged`.
- If it was whole, and its machine was not awaited, it came after the seal and was kept as `late`. That was seed 458 of `overlap.py`, which failed again on the first try: a paused standby had been dropped, and read the rest of the log from its socket after the primary had lost power.

| option | outcome |
| --- | --- |
| Drop `HasGap`. | Rejected. If the primary's disk is gone and the mate has an older whole copy, the same picture is a real loss. |
| Let the head say whether a copy is the primary's own WAL. | Rejected. It does not cover a WAL that is filling, nor the late spool. |
| Use the index that the primary already reports as released. | Rejected. Early in an epoch that is an index of the epoch before, which would look like a loss. |
| **Each copy has the stamp of the primary's note.** | Chosen. It goes with the primary's report of its disk, and into each batch of the WAL, for 12 bytes. |

A partial copy now has a gap if no other reaches that stamp, which also shows lost sends and held chunks. For a filling WAL the stamp stops once output relies on that WAL. A copy that comes after the seal is removed if the seal covers its stamp, and nobody was given up.
The stamp lags by a batch, so it errs towards silence only if a disk is also put back by about that much.

## `mailbox export` after a lineage has ended

It said `whole` and listed nothing, while the list was in spools. It now names those, or the machine that they wait for, and fails. To merge them into the list would repeat messages whose spool the operator has imported and not yet removed.
Its first line is left out if the list is empty and whole, unless `--retained` asks for the window.

## `--finished-by rest` behind a backlog

A death set aside 2,996 messages, of which 3 were unfinished. There were two causes.

- A collector's messages were marked a whole batch ahead, so that its effects need no commit each. Every declared contract now does without that. `--one-way` keeps it, since programs of 2.0.1 rely on its speed.
- A program that had once failed to rest within 100 ms was given 256 messages at a time, and 5 ms to rest. With a round trip for each effect it never did. Under `rest`, patience now runs from its last read, and a step has one effect for each thread.

An exact list costs a round trip for each effect, under any design: two effects with no commit between them leave the pair the same whether the second has happened or not.
The batch still doubles after a step with one effect, since a program may store all that it has read at once. So a program that stores each message has at most one finished message in the list, and the first effect after a long run without any can have a whole batch.

## The checker's witness

Seed 409 of `overlap.py` passed when it was played again, so I judged by the code, and the lead was right. A sole owner that had no live message counted as a witness in any lineage, though its checkpoint shows which it is of.
`check.cc` now follows each tenure's checkpoint back to a fresh one. Where both tenures have had a message, it judges as before. A written history shows both sides: no finding across a lineage's end, and one within a lineage.

## Commits that only a filling WAL has

This was found by reading, and a test then gave 100 committed messages again. A successor may reveal on a WAL that is still filling. If its power then fails, the spool is the old primary's whole copy merged with that partial one.
The partial copy has the commits, but only as delivery numbers, and never had the messages. So nothing took them out of the older copy, unless the instance lived and reported them.

| option | outcome |
| --- | --- |
| Filter by the numbers. | Rejected. A spool has none, and deliveries overtake and are set aside. |
| Confirm no commit until the WAL is whole. | Rejected. The application would stall for the size of the backlog. |
| Name the messages by tags, as releases do. | Rejected. The association may have ended, and its tags are then somewhere in the backlog. |
| **Each batch names what its commits consumed, by association id and TSN.** | Chosen. It is a signpost, and only while output relies on a WAL that is not whole. |

`Recovery` gathers the names, the spool's head carries them, and the reading and the export leave those messages out. The names of batches that had not been revealed count only if no copy is of a later epoch.
Two limits remain. The head has room for 300,000 ranges, and beyond that the messages come again, flagged. And the count of a spool that has not been read includes them.
The export's filter and the names of failure notices have no test of their own.

## What was run

| run | result |
| --- | --- |
| `sweep_seeds.py`, 33,744 seeds on two builds, and more on a third | No loss, repeat or wrong answer in the pair. Three seeds of the new class `proxy` failed on an early build of it, and one of `storms` stalled for 3,089 ms. `slow-cores` and `chokes` were left out. The aim of 200,000 is missed. |
| `overlap.py --seed 456 --runs 12` | All passed both judges, with 272 faults. |
| The cost of `rest` for a program with effects | Not measured. |
