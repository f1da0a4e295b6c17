# Nothing resumes without proof

A log is resumed only if the notes of the last primary and of its mate prove it to be the latest. A boot takes a note, so after a power cut of both machines the associations restart, and their messages are spooled.
A member that has long heard nobody changes a record which names both machines only on its mate's word.

## The problem

Version 2 also resumed after a boot of both machines, by comparing their two logs. Two disks that had both lost their last syncs, or one that was put back beside a late one, looked like a power cut a moment earlier.
Such a log undid commits, forgot SACKed messages and could give a new send the TSN of a forgotten one. The application got only `WalResumed`.

Each consequence had got a mechanism of its own: probation in both directions, a wait of 4 s for old packets, peers who could condemn the log, a witness for the end of an association, orphaned fragments, and forks in the spool.
They had bugs of their own too. Two lying peers could end every association, and a message behind a hole waited up to 112 s after its SACK, partly because probation left the hole alone for 90 s.

[An earlier entry](limits.md) called the forgotten moment a limit, because it took that resumption as demanded. It is not: a reported restart is allowed after two failures.
And it saved few calls. A boot takes tens of seconds, which only peers with RFC 9260's timers outwait.

| option | result |
| --- | --- |
| Keep the comparison. | In 600 seeds of the simulator's class `put-back`, a stale log was resumed 15 times. |
| Keep it behind a setting. | All of the code would stay, for a mode that loses messages. |
| **Resume only with proof.** | No stale log in those seeds. The change removed 1,779 lines and added 484. The simulator has no excuse for a stale log any more. |

**The cost.** A power cut of both machines, a planned reboot of both, or a boot of one while the other's process is down, now always restarts the associations. So does an upgrade straight from 1.0.0, whose WAL is spooled.

## A member that has long heard nobody

A primary sleeps. Its standby takes over, serves and fails, and the arbiter is restored from a backup. The sleeper wakes, and the arbiter confirms it. Version 2 then dropped the standby and served the stale state, with its messages flagged.
The same held for a standby that had slept through its own dismissal.

Now a member that has heard neither its mate nor the arbiter for 13.5 s needs its mate's word (`pair/isolation.h`). That assumes that nobody restores an arbiter faster.

We first meant such a member to end the lineage at once. But a host that freezes both machines wakes them a moment apart, and the first would then have dropped every call.
So the primary only steps aside, and the standby behaves as in failsafe mode. The rules of a joining node do the rest: the mate takes over, or the two notes prove a resumption, or the lineage ends after the usual wait. No new way to end a lineage was needed.
A standby's promise not to take over counts as its word, so a primary in failsafe mode keeps its calls.

The rule costs calls only if traffic has already stood still for 13.5 s, as when the primary and the arbiter fail together and the arbiter returns first.

**A wrong guess.** The limit was at first half of `cold_start_after_ms` at the least. With slow heartbeats that was less than an ordinary takeover lasts, and five tests of timers lost their calls. It is now never less than two silences and a knock.

## Which disk counts

A WAL used to say `Sole` or `Shared` in each batch, so that a comparison knew whether the mate's disk had counted. The mate's disk counted again only once the primary's had written `Shared`, or a swap had voided that WAL.
So a hung disk beside a sound one stopped the traffic while the arbiter was away. After a restoration of the arbiter, an admission also waited until the WAL had noted the new store, and a failed WAL was erased for that.

The notes need none of this, so it is gone. The standby's disk counts while the record names it, unless a machine is about to leave and the primary's own disk keeps up.

**A wrong guess.** We first let the disk of any mate count that output waited for. One seed in 1,250 then lost a SACKed message: the arbiter was away, so the record never named that mate, and the spool was sealed without its copy.
The handshake had only made that window narrower, since it too let an unnamed mate's disk count once `Shared` was written.

## What stays

- **An application's word that the primary is stale** (`mailbox::Disputes`). It is the only evidence left where a lone primary was paused while its mate ended the lineage and the arbiter was put back, or where a machine was restored with its memory.
- **`Store::first_since_wal`.** A lineage that version 2 has resumed without proof can be rolled to this one, and its libraries take a change of that number for another resumption.
- **`sctp::Orphans`,** as a plain list without a limit. A salvage puts the fragments there that it finds behind damage.
