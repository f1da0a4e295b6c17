# Roles, rules, time and layers

**Decision.** Each role has a type of its own, each rule of the models is a named assertion, and awake time is a different type from clock time. The legal range of every timer is one table, which
`hitless check` and the simulator both read. The folders of `src/sctp` are layers, and a test keeps them so.

## The problem

The pair's rules had grown one case at a time. `Membership` and `Node` held the fields of every role side by side, and each change of role had to remember what to reset. The models had 34 rules, of which
the C++ asserted four. Two clocks shared one type, and comments said which a field was on. The simulator drew three heartbeat intervals, while the configuration accepted anything from 0.5 ms to 1 s.

## How we knew that the behaviour stayed

`hitless-sim --digest` adds up a hash of the instant of every event in each run. These are the digests of seeds 1 to 100. They were the same at be6f9cf, after the move of `sctp/`, and after
the roles and the two clocks.

| class | digest | class | digest | class | digest |
| --- | --- | --- | --- | --- | --- |
| `single` | 77828e0a2c45e7ec | `rollback` | 74d0330605d43430 | `cuts` | 31a3562b8a9db9ff |
| `noisy` | 0f2cafbaaf29c799 | `hitch` | f0fbdf8b300e11db | `spares` | 057ec55cf83ae4e3 |
| `multiple` | 41355e0b4b6f595a | `rejoin` | 4a2648a581021e05 | `workers` | f5ecf2cff278a092 |

The digest does not cover the bytes of a packet. The checker does that. Later commits changed behaviour on purpose, so today's digests differ.

## Layers in `sctp/`

The cycles came from a few shared things that lay in the wrong folder: the engine's context, an INIT's offer, the configuration, and three sweeps. Moving them was enough, and no interface changed.
The top-level layers are enforced by include paths, but `sctp/` is compiled as one unit for speed. So a test reads the order from the table in `src/sctp/README.md`, which therefore cannot go stale.

## Roles

`Membership` holds a variant of four states, and `Node` one of three, because a node that catches up does a standby's work. We considered making each role a class with its own `Step`. But the steps share
a dozen questions about the record, which would have needed a base class or a second context. So the steps stay together, and each is handed only its own role's state.

## Two clocks

The new type found one place where they were mixed: `PacketQueue` was stamped with awake time by the standby and with clock time by the fair queue. That was harmless only because the fair queue never read the stamp.

## Named rules

An assertion that stands next to the `if` that it repeats catches little. So `pair::Audit` stands outside `Membership`. It compares the node with what it was before the step, and looks at the swap that the step asked for.
The rules about copies stand in `node/`, where a copy changes hands. Two of them, `PlaceIsGoodOnlyInItsEpoch` and `OnlyAnEqualRangeIsReused`, do only repeat a check, because one node cannot see more.

Each of the 34 rules, and each of the library's 8, has a planted bug that must be stopped by that very assertion. At the first try 37 of 42 were. One bug was stopped by an earlier assertion, three needed the simulator
and not the unit tests, and one needed a new test: no run had ever shown a primary a follower from another epoch.

**The rules found a real bug in their first 72,000 seeds,** seven times. With `wal.always`, a disk that has been given up rests for a while. If the standby was lost during that rest, the WAL stood in. If the standby
then returned, the rest resumed, and the primary stopped a WAL that the record still named. The model shows that this can lose messages, if the WAL outlives its removal and both machines then fail. No checker had seen it.
A WAL that is needed now ends the rest.

## Timers

The class `timers` draws each timer from its legal range, with a quarter of the draws at the least value. It found these.

| what was accepted | what happened | now |
| --- | --- | --- |
| `slow_standby_ms` and `max_timeout_ms` both of a few ms | Ordinary load dropped the standby, in about 1 run of 250. | One of them must be 150 ms. |
| `max_timeout_ms` near zero, with `link.fallback` | The log moved between the networks every 5 ms, and never flowed. | A move is given 150 ms at least. |
| `arbiter.poll_ms` below the arbiter's round trip | A spare asked again before each answer, took none for current, and never claimed a side. | It waits for the timeout. |
| `cold_start_after_ms` below `suspect_after_ms` | By reading: a node could give up a mate that still counted as alive. | It must be twice as long. |

It also showed two faults of the simulator. A dial can fail while its COOKIE ECHO waits in the gate, and the checker took the peer's later ABORT for unexplained. And the step that brings in a spare's spool could stop the wrong machine, for ever.

We expected trouble from the fixed durations beside a heartbeat of one second, such as the 1.5 s that a joining node waits for its mate. None showed in these runs.
We did not narrow the range to what can meet 3 s, since tests on slow machines need long timers.
