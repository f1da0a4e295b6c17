# After a resumption, SACKed messages wait behind a hole

Review: new, found by `make promises`. Status: partly mended.

**How it showed.** In `lone-disk` with seed 81408, a lone primary lost power and resumed from its WAL. On two associations, 266 messages that it then acknowledged in gap blocks, and 42 in the holes before them, had not reached the
application when the run ended, 25 s after the resumption. The associations were up, and nobody was told (the verdict, `git show d15bcc54:docs/results/promises/ee027ed.md`).

**Mended: the wait that was ours.** On probation the gateway hid its gap blocks from a peer that had [forgotten a hole](forgotten-holes.md) for only 2 s, and then waited 90 s. Now they stay hidden until the peer retransmits (`HoleWatch`).
The limit was there for a peer that discards our SACKs, and resends only a chunk that is newer than the watch. Now such a chunk grows old within two periods, and one beyond the reach of a gap block counts at once.
A peer that retransmits, leaves the same hole open and then forgets it again still waits 90 s.

**Tests.** `OnProbation.PeerThatForgetsAHoleIsMadeToResendThoughItsTimerHasBackedOff`, `GapBlocksStayHiddenThroughTheLongestTimeout*` and `HiddenGapBlocksDoNotShield*`.

**Cost.** The verdict on an old WAL may take one more timeout of the peer's. And a peer whose hole is not forgotten, as below, soon sends nothing new on any stream until it has filled it.

**Still open: the peer's timer.** That did not cure the run, which failed again with 94 SACKed messages. The peer that we traced had not forgotten its hole. In the outage it had resent those chunks to the other address, where earlier faults had backed its
timeout off. usrsctp makes no fast retransmission of a chunk that has changed paths, and never resent them while its timer on the live path fired every second.
When the run was allowed to drain for 65 s, everything came: after 34 s on five associations, and otherwise within 19 s. That fits timeouts of 32 and 16 s.
It takes both machines down, and a peer with a long RTO.Max.

**A plain endpoint does no better.** `tests/drills/known-bugs/backed-off-timer.toml` backs the timers off on one address, and then cuts the other for 2 s. Messages waited up to 33.6 s with `--baseline`, and 25.0 s with the pair.
We know of no chunk that shortens the running timer: a SACK restarts it only if the cumulative TSN moves, which takes that very chunk, and the answer to a heartbeat changes only the next timeout.

**Test,** expected to fail by chance, and not run by `make test`: `test_promises_are_kept[lone-disk-81408]`.

**The attempt that failed.** usrsctp resends a window probe when the window opens, so we shut the window while the gap blocks were hidden. In one run each of `backed-off-timer`, the longest wait was 33.9 s with that and 22.5 s without.
