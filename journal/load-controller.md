# One load controller, and what each thread is for

**Replaced** by [one policy](one-policy.md) and [one pool](one-pool.md).

**Decision.** `node::LoadController` alone decides who waits when there is too much to do, and the host only measures and carries out its `Pace`. Every kind of thread stays, because each does work that would hold up the loop for longer than the p99 allows.
ThreadSanitizer runs a drill in `make test`.

## The controller

The rules had lain in three layers: the packet threads paused the engine, the connections held back applications, and the primary had limits of its own. The simulator ran only the last.
Now the host reports its backlog, its rates and how long input waits, and the simulator invents such reports as faults. Every threshold, and each source's share of a turn, is in `src/node/load_controller.*`.

Three things remain in the host. It chooses which thread makes a system call, by what the calls cost on that machine. It bounds each of its queues. And while a packet may wait for company, it judges whether that peer is busy enough for any to come.

The simulator runs every decision, but acts only on those for the engine, the input and the applications. It does not gather input, ration handshakes or keep a SACK for company. Drills cover those.

## The threads that carry traffic

Each was taken away in turn, on the machine of [packet-rings](packet-rings.md).

| without | load | p99 with it, ms | p99 without it, ms |
| --- | --- | --- | --- |
| `packets` (`shards = 1`) | rated | 2.9 · 1.4 · 1.6 | 3.3 · 3.4 · 45 |
| `streams` | 600,000/s | 30 · 24 · 39 | 236 · 847 · 1,703 |

At 400,000/s, on another host, `streams` gained nothing: 13 and 32 ms with it, and 13 and 10 without. It earns its place only near the limit. The backup heartbeat threads were [measured before](detection.md#half-an-hour-with-every-core-busy).

## The threads that wait

We timed each piece of their work that took over 0.05 ms, through five drills with power cuts, etcd, adoption, a spool and a backlog, on a crowded machine. So the longest times include waiting for a core.
On the loop, 1 ms would show in the p99, and 20 ms would close the fence.

| thread | pieces | median, ms | longest, ms |
| --- | --- | --- | --- |
| `wal` | 9,725 | 1.07 | 23 |
| `wal-remove` | 19 | 0.41 | 84 |
| `acceptor` | 138 | 1.62 | 14 |
| `arbiter` | 355 | 0.11 | 24 |
| `kernel` | 350 | 0.11 | 10 |
| `admin` | 327 | 0.19 | 84 |
| `spool` | 22 | 0.25 | 4.8 |
| `chores` | 17 | 0.43 | 1.7 |
| `log` | 46 | 0.15 | 0.85 |

These drills ran no hook and freed no large copy, so they show nothing for `hook` or `disposal`. [An earlier measurement](event-loop.md#the-allocator) is of freeing a copy. `log`, `chores` and `hook` stay for a reason that no drill of a healthy site shows:
they wait for another program, which may never answer. We considered one thread for all of them, but then a role hook that takes its 10 s would hold up the steering hook in a takeover.

## With every core busy

We ran `drill/busy.toml` twice for ten minutes, at half scale with seed 7301, on six cores that each had a busy loop. Neither run had a takeover or lost a message.

- The first failed. By mistake, simulations shared the machine for four minutes, and then a drill of `surge` for 11 s. During that drill messages waited up to 6.6 s, and the standby was dropped for 3.2 s.
- The second had the machine to itself, and passed. Its worst wait was 53 ms.

## ThreadSanitizer

`tests/threads` compiles only the code that several threads run, without optimisation, which takes about 100 s of one core. It runs the tests of the packet and stream threads, and a drill with a switchover, a backlog, a kill and a rejoin.
Two of the [mutants](mutants.md) are races, and it finds both.

At first about one run in six reported a race in a shared pointer. The linker had kept the ordinary copy of its inline release, whose atomics the sanitizer cannot see. With the sanitized objects linked first, 54 runs reported nothing. There are no suppressions.
The core's own code is not sanitized, so a race between two of its functions on different threads would be missed.
