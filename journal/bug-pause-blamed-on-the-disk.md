# A node blamed its own pause on its disk, and erased its WAL

Review: new, found by the simulator (`timers`, seeds 910004873 and 920000024 at ee027ed). Status: mended.

**How it showed.** A lone primary with `wal.optional` was paused with a write under way. It woke, struck its WAL as too slow, and erased the only durable copy of SACKed messages. Its disk was sound.

**Cause.** Awake time counts up to two heartbeat intervals of every pause, because the node may have meant to sleep for one. With `wal.slow_ms` below that, one pause was enough. The default timers are far from it.

**Fix.** A clock must be finer than the limit that it judges. While a sync is awaited, the node looks at the time every eighth of `wal.slow_ms`, and at most a quarter of that limit counts of any pause (`Node::SetTick`). The same holds while the standby's acknowledgment or the arbiter's answer is awaited.

**Test.** `WalWithRareHeartbeats.IsNotErasedForAPauseOfItsOwnMachine`, and `*IsNotBlamedOnTheArbiter`.

**Cost.** A few more turns during a slow sync or request, and only if its limit is under eight heartbeats.

**Not chosen.** A rule that ties `wal.slow_ms` to the heartbeat: it would refuse files that are in use.

Attacked: by tests. With heartbeats 300 ms apart, a pause of both machines was blamed on the standby and changed a role (mended: `*IsNotBlamedOnTheStandby`).
