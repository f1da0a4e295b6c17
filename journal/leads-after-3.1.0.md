# What the fixes of 3.1.0 left undone

The open bugs are in [the known issues](../docs/known-issues.md), and the testers' leads in [their report](outside-tests-of-3.0.0.md). Most of the leads below come from reading the code.

## Checks that fell short

| what was to be run | what was |
| --- | --- |
| 20,000 seeds of the proxy | 2,100 on the last code or near it, and 7,000 before. The 200 of `make test` miss the mutant of proxy-1. |
| 1,000 successions under `hitless exec` | 750, with loss but no delay. Behind the proxy, 1,000. |
| 300 fresh storms with spools and spares | five random runs, and 100 to 200 seeds of each class |
| a simulator that charges work by the item | not built. `LongQueues.*` is the only guard. |
| random listeners, NATs and firewalls | not written |
| the outside rig under `rest` and `answer` | only a scenario without a contract |

The second round of fixes, those of the finds `pools`, `programs`, `spools`, `engine` and `verdicts`, has had no new tester.

## Leads

**The simulator.** `surges` seed 2217 stalled for over 3 s at 9f21fb2f, and has been redrawn since. It is untraced.

**The proxy.** Takeovers begin a check's count anew, so a dead backend is found late. A ring that overflows into files is kept whole at a loss. For a second after a takeover, `drop --retained` may take held copies for ended ones. The machines do not compare `balance = "spread"` with the default. A Setup is not handed to a joined association when its opener ends.

**Successions.** In a roll, a Reset that is stored before it is sent is lost to a successor of 3.0.0. The acknowledgement of a crossing partial Reset lacks its list. An association that is being shut down no longer counts in its node's barrier. A core's update counts as told even if the node rejects it.

**`hitless exec`.** NGAP sends about UEs are set aside as `unsent`, and `feed --all` sends them on the node's new association, where their identifiers may be other UEs'. Kamailio's `answer` is false with `acc` in a database, or `usrloc` with `db_mode=2`. osmo-stp could keep `rest` if rests were held back while an AS is pending. A lineage's end forgets which twins are paused, so `feed` no longer refuses.

**Spools and disks.** A restored record's roll is still discarded. `spool remove` of a renamed `.damaged` file is never seen by a gateway without spools. The sweep of unreadable sectors left out the file system's metadata, retained reads and cursors.

**The limits.** At 144 MB/s on disks of 200 MB/s and 1 GiB, the primary's WAL begins anew every few seconds. Mass timeouts are paced only by the turn. Once, on a host with a load near 100, a machine with 25 GB of WAL had not started after 50 s. `ParkedProbe` might also keep a Linux peer alive while `receive_memory` is full. For the peak, look first at `FairOrder`, which visits each delivery once over 4,096 wait, and at the signs of life.

**The verdict.** A half-upgraded pair with a floating and a multihomed listener once stayed partly protected for 7 s. Trials after a fault share no budget of moves. Light loss on a floating address's port is unseen. Two dials that differ only in their local port share their evidence.
