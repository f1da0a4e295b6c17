# One format level

The log has one format level, and a fact raises it when an upgrade is complete. A node states the level that it knows in each heartbeat, and nothing else is taken for a version. Version 3.0.0 pairs with 2.0.1 and with nothing older.

## The problem

Up to 2.0.1 each feature found its own way past older mates. There were a heartbeat field, a flag on the log that followed that field in every turn, and the presence of a table, which locked 1.0.0 out. Three more guesses went by unrelated fields that happened to be zero: the latest epoch, the roster's digest, and the ends of epochs in the record. Since a new fact could never be relied on, set-aside messages and retained reads were stored as failed sends. 78 files named an old version.

## When the level rises

| option | why not, or why |
| --- | --- |
| Whenever no older mate is heard, as the flag did. | The second restart of every roll leaves the new primary alone. It would then lock out a mate that comes back with the old version, which is just when an operator needs the way back. |
| At the first use of a new fact, as tables did. | The way back would close at a moment that nobody chose. |
| By a command. | The mended losses would stay unmended for everyone who forgets it, and 2.0.1's `fleet roll` does not know the command. |
| After some minutes in sync. | It is one more timer, and nearly every test would run at the old level. |
| **When the record names a standby that states the level, and neither machine is in maintenance.** | It needs no new step, and maintenance lets an operator try both machines first. |

A single gateway has nobody to wait for. A new lineage takes the level of the last whole copy that its first primary held, so a machine that returns alone after two failures does not fall back. With an empty disk it starts at the old level, until its mate is in sync.

Spares tell the primary nothing until they hold a side, so it cannot wait for them. One of 2.0.1 that takes a side of an upgraded pair is refused with an alarm, and the pair is unprotected until that machine is upgraded. `fleet roll` therefore takes the idle spares first.

## What could not be stated

Versions 2.0.0 and 2.0.1 both state level 2. `Mate::format` tells them apart by the field that ends the heartbeat of 2.0.1. That is the only such inference, and it goes with the next floor.

## What went wrong

The level was first restated in a field at the end of the snapshot. That one byte changed how the simulator cuts a stream, and redrew a known bug's seed even at the old level. As a fact of its own, it leaves the log of the old level exactly as it was.

## Runs

All began on 8d79fdb8, on a machine that others used too.

| run | result |
| --- | --- |
| `hitless-drill --upgrade-from`, at the rated load for 60 s | 3.6 million messages, none lost. The switchovers took 57 to 63 ms, and the worst stall was 804 ms. |
| `tests/promises`: `upgrade`, `upgrade-block`, `upgrade-resume` | All passed, with 22 faults. |
| Its `hitless exec` on new gateways, at 10,000 messages/s, with 5 kills, 5 restarts and 2 power cuts | None of 129,783 was lost, repeated or missing from the copies. |

`upgrade-spool` first failed by its own fault. It put a machine into maintenance while a spool was still being written, which was rightly refused, so the level rose and the way back closed. It now gives `--force`, and passed with its 10 double faults. That run also showed that a refused mate of 2.0.1 dials again about 65 times a second, which its log folds into two lines.
