# One slow sync after a handshake made a later power cut stall for over 3 s

Review: new. Found by a run of `make test`. Status: partly mended.

**How it showed.** `drills/factory-timers-on-disk` failed once, at 3.5 s, on a disk that others were loading. That run left no records.
With syncs of random lengths up to 450 ms the drill failed in 3 runs of 70, and as often with 75c3c85. So neither the [brief hiding of the gap blocks](bug-forgotten-hole-waits-five-seconds.md) nor the longer wait for slow disks is to blame.
Moving that spell onto the peer's second timeout changed nothing either, in 14 runs.

**Cause.** The 60 [round-trip samples](bug-slow-handshake-spoils-round-trips.md) waited in the gate for a slow sync, 250 to 530 ms in the captures. So they taught the peer that round trip, and the quick SACKs that followed
gave it a large variance. Its RTO rose to as much as 1.4 s. usrsctp's first timeout resends only what is older than that estimate, and the rest waits on the dead path for a second, doubled one.

**Fix.** The samples leave with the turn of their own COOKIE ACK, since they reveal nothing later. If they have waited for over 100 ms all the same, the time in them is moved forward by about as much (`DiscountWait`). After a second they are dropped.
At first all late ones were dropped, as in the runs below, but that [cost associations](bug-slow-handshake-spoils-round-trips.md).

**Tests.** `RoundTripSamples.WaitForNoCommit*`, `*DoNotOvertake*`, `*ArePerishable*`, `DiscountWait.*`, `SamplesThatWaitForTheLease.*`, and with usrsctp `LateSamples.*`.
With one sync in eight taking 450 ms in the first 1.5 s, the drill failed in 12 runs of 30 before, and in none of 40 after. With slow syncs throughout it still failed in 2 of 40.

**What failed.** The earlier turn alone: 6 of 39 such runs failed, against 8 of 39. A peer with quick failover may send its heartbeat while the COOKIE ACK still waits.

**Cost.** One more small packet for each new usrsctp association. A peer whose samples are dropped gets none later, so a handshake that lost INITs *and* then met a wait of a second stays in its estimate. Late samples are dropped too if they are authenticated, or if their time does not show the peer's byte order, which is so for one in 4,000.

**Limits.** SACKs and the handshake itself must wait for the disk, so a disk that often takes tenths of a second still raises the estimate, and [the stall can pass 3 s](../docs/concepts/steering.md#what-no-gateway-can-shorten). `test_drill_bears_slow_syncs[factory-timers-*]` is expected to fail. Even with a quick disk this drill's worst wait is often 2.1 s.
The first failure was not reproduced exactly. Its worst message was the last before the peer's first timeout, which points rather to a stall of the disk or of the peer's timers after that.

Attacked: at first the samples waited for the latest COOKIE ACK to *any* peer, and perished behind it. After lost INITs and a slow sync, a power cut then stalled `tuned` peers for up to 3.1 s. They now wait for their own (`*DoNotWaitForAnother*`), and the same three runs stalled for 0.6 to 0.9 s.

Attacked: with syncs of 25 ms, 14,355 associations met 19 kills, power cuts and pauses. None that had opened was lost, and the worst stall was 1.1 s. With syncs of 130 ms, takeovers cost [closing ones](bug-closes-that-meet-a-dead-path.md) about as often as before the correction.

**Another attempt that failed.** To give the peers quick samples, we answered heartbeats past the gate once it had been shut for 20 ms, not 250. `hitless-sim --stall slow-syncs` failed 24 of 120 seeds, against 28, and its worst stall rose from 3.8 to 4.5 s.
