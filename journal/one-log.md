# One log and one state-machine thread, not one for each shard

**Partly replaced.** There is still one log, but [shards](shards.md) change the state on several threads.

**Decision.** There is one log and one thread that changes the state. That makes an application's commit atomic across associations at no
cost, and lets one seed replay a whole run. Only packet I/O is spread over more cores, so that thread is the ceiling.

**The problem.** Our first design gave each shard its own thread, log and link stream. It also promised that an
application's commit records what was consumed, the sends that it caused and a checkpoint *atomically*. A signaling
application routes: it consumes from one association and sends on another. With a log for each shard such a commit spans
logs, and a crash between their acknowledgements leaves the standby with half of it.

**Options.**

| | commit | takeover and switchover | limit |
| --- | --- | --- | --- |
| a log for each shard, two-phase commit | a second link round trip, and recovery of half-done commits | every shard must agree on a cut | cores |
| a log for each shard, commit logged whole at a home shard and forwarded | every send is replicated twice | as above | the home shard |
| a shard for each application | free | free | one core for the usual single application |
| one log; only packet I/O is sharded | free: a turn is one batch | one cut | one core of protocol work |

Only the last was built. The choice was made on an estimate, not a measurement: earlier measurements of the peers' stacks put a packet's way
through the kernel at several microseconds, and the protocol work for a message looked like well under one. If so,
sharding the system calls gives most of what sharding everything would, and the core stays single-threaded, which is
also what lets one seed replay it.

**What it bought besides.** One heartbeat proves that the whole data path runs. `HandOver` is one message. The output
gate needs no more than a counter.

**What it costs.** The state-machine thread is a ceiling that more cores cannot lift. See
[packet-io.md](packet-io.md) and [docs/performance.md](../docs/performance.md) for where that ceiling turned out to be.
