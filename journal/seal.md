# A spool is sealed before it is read

A spool is offered only once every machine that could have a later copy of its lineage has handed that in, or an operator has given the machine up.
The latest whole copy is then the spool, and no file that comes later is ever offered.
New calls do not wait for any of this.

## The problem

Within a lineage nothing is revealed before it is durable. After its end, each machine took its own copy for the whole truth. Nearly every known loss and repeat outside `hitless exec` came from that, and each had been mended by a rule of its own: two timed waits, late spools, leftovers, lists of empty copies, a policy for forgetting releases, withholding, doubts, and a cut-off primary that ignored peers.

We knew it from three sources.

- With the application reading while the primary was alone, the simulator repeated 406 accepted messages in 41 of 500 seeds, with sound disks. No WAL is exact, so a stale standby's copy was merged with the later one.
- On real programs, a primary recorded a release alone and lost power. Its mate then gave all 400 messages again.
- A spool file that was removed after a power cut cost 6,000 SACKed messages, and nobody was told.

## What was tried

| design | result |
| --- | --- |
| Wait for both machines, and merge as before | 187 repeats in 250 seeds, against 162 without it. |
| Read only the latest copy, without waiting | 106 in the same seeds. |
| Both, without a roll | 24 in 500 seeds, all where a spare had taken the side. |
| Both, with the roll and the keepers | None. This is the design. |
| Wait for every machine that has ever held the lineage | Not built. A lone primary that reboots would wait for its dead mate, and a pair for a machine that a spare replaced weeks ago. |
| The roll alone, without keepers in the log | The model fails (`ROLL_ALONE_SEALS`). An arbiter that is put back says that a primary was alone, though a standby has since been admitted and taken over. |
| One immutable file, and releases as a cursor | Not built. The libraries of 2.0.1 release by names, and its spools carry them. The seal fixes a set of files instead, and the names are forgotten once it is released. |

## The design

**The roll** is in the record. For each lineage it has the members of the last record, the earlier ones, and the last position that the primary noted. It follows from the records themselves, in one place (`pair/roll_keeping.h`), so no rule that drafts a record can forget it. A record without one, from an older version or an emptied arbiter, counts as naming both sides.

**The keepers** are in the log: the primary, and its mate from that one's first heartbeat. So each copy says who else could have gone further. If the latest copy's keepers have all handed in, nobody has a later one: a machine that went further was a keeper then, and its own copy would be later.

**The seal** is in the next lineage's log, beside the releases, and passes on with them. A record would have been the obvious place, but a single gateway has none, and a seal must outlast its spools, since a spare may return with a stale copy months later.

A release lives in the log of a later lineage. So the latest lineage is sealed first, and nothing is offered while any is unsealed. That one rule mends the release that was forgotten while its machine was away.

If the copies are damaged, or end before the roll's position, every machine on the roll is waited for. Then an empty, damaged spool, the *notice*, is added to the set. It is both the application's news and the mark that the wait is over, and needs no new frame.

## What it costs

If the latest copy may be on an absent machine, the ended associations' messages wait for it or for the operator. Before, they came at once, or after ten minutes, and could be repeats.
A reading that finds new damage breaks off once, since another copy might have the rest.

The position is noted once a second. A disk that is put back by less than that, while no other has the messages, still gives a spool that is not called damaged.
In the middle of an upgrade a gateway of 2.0.1 offers spools by its own rules, and the log names no keepers, so a lone primary's spool waits for the mate too.

## The export

`spool export` had a rule of its own, by which only an `exact` copy superseded another, so it gave consumed messages. It now uses the reading's `Selection`, and leaves out the last commits too. An older copy still gives what the latest also has, so that exporting and removing either of two equal copies loses nothing.
It asks the gateway for the seals, and marks what no seal vouches for. The first try marked every file that the seal does not name, but a stale mate's copy comes after the seal as a rule.
The mark does not reach the application. There `maybe_seen` is a position in the mailbox, so a flag on one fed message needs a new field in the log and in the protocol.

## Wrong guesses

- The position was taken to belong to the record's epoch. A successor with a full disk noted its predecessor's index under its own epoch, and a sound spool was called damaged. The position now stays zero until a disk has an index of the new epoch.
- A copy that comes after a seal for which nobody was given up was taken to be older. A mate that is catching up can be ahead of the primary's disk. Nothing was revealed on its account, so such a partial copy is removed.
- The keepers were first recorded at any format level. A primary of 2.0.1 does not keep them up to date, so they now wait for the level, and only the seal does not.

## Both may still serve

A lone primary hears the same whether its mate and the arbiter are dead or only cut off. Its mate hears the same whether that primary is dead or cut off. If each must serve in the first case, both serve in the second. A lease would drop the calls of every degraded pair in an outage of the arbiter, and never starting unattended would prolong an outage until an operator comes.
With the seal no message depends on it, so we pay neither price.
