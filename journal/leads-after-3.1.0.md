# What the fixes of 3.1.0 left undone

The open bugs are in [the known issues](../docs/known-issues.md), and the testers' leads in the reports on [3.0.0](outside-tests-of-3.0.0.md) and [3.1.0](outside-tests-of-3.1.0.md). Most of the leads below come from reading the code.

## Checks that fell short

| what was to be run | what was |
| --- | --- |
| 1,000 successions under `hitless exec` | 750, with loss but no delay. Behind the proxy, 1,000. |
| 300 fresh storms with spools and spares | five random runs, and 100 to 200 seeds of each class |
| the outside rig under `rest` and `answer` | only a scenario without a contract |

## Leads from the work on the peak

**Associations that ended, untraced.** Five ended at 600,000 messages/s in a run from which the host stole 121 s. With 20,000 associations on half a core, [202 ended in one run](sends-wait-for-sacks.md#crowds-on-slow-cores), against 5 and 0 before.
`multihomed --seed 4902` with 40 churners, a dead path and a switchover stalled for 10.1 s, probably by [a cause that is mended](bug-slow-handshake-spoils-round-trips.md).

**By reading.** While our answers are late, a duplicate does not put the standby's port in doubt, so routine SACKs can go on leaving by a dead one.
A standby of 18691029 does not know the fact `Finished`, so only 3.0.0 and this version may be mixed.

**Not run on this code.** limits-3 at twice its size, limits-4, limits-5, and the full-size case with fragments, closes, restarts or vanishing peers.

**For speed.** The standby can send quiet associations' DATA too (34147463). It won on a saturated primary, and lacks the runs that would show it safe. After a rejoin the standby's loop forks 1,000 times a second, and is often the limit.
A repeat could go without a SACK while one is on its way. The link's bare acknowledgements take about 0.25 µs a message at the rated load.

## Leads

**The simulator.** `surges` seed 2217 stalled for over 3 s at 9f21fb2f, and has been redrawn since. It is untraced. The default mix first catches the planted `promotion-without-swap` at seed 793, where it did at seed 3. That may be chance: the class `splits` catches it at seed 14.

**The proxy.** Takeovers begin a check's count anew, so a dead backend is found late. A ring that overflows into files is kept whole at a loss. A Setup is not handed to a joined association when its opener ends.

**Successions.** In a roll, a Reset that is stored before it is sent is lost to a successor of 3.0.0. The acknowledgement of a crossing partial Reset lacks its list. A core's update counts as told even if the node rejects it.

**`hitless exec`.** Kamailio's `answer` is false with `acc` in a database, or `usrloc` with `db_mode=2`. osmo-stp could keep `rest` if rests were held back while an AS is pending. A lineage's end forgets which twins are paused, so `feed` no longer refuses.

**Spools and disks.** A restored record's roll is still discarded. `spool remove` of a renamed `.damaged` file is never seen by a gateway without spools. The sweep of unreadable sectors left out the file system's metadata, retained reads and cursors.

**The limits.** At 144 MB/s on disks of 200 MB/s and 1 GiB, the primary's WAL begins anew every few seconds. Once, on a host with a load near 100, a machine with 25 GB of WAL had not started after 50 s.

**The verdict.** A half-upgraded pair with a floating and a multihomed listener once stayed partly protected for 7 s. Trials after a fault share no budget of moves. Light loss on a floating address's port is unseen.
