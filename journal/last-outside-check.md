# The last check from outside

A model that wrote none of the gateway ran the outside rig, the soak and the workloads on the commits from 4688e227 on, while the last fixes landed. [The verdict](../docs/results/promises) is of the last commit alone. This is the rest.
Every run had a new seed, and none was repeated to make it pass. Unless it says otherwise, a run had five cores of a host on which others were compiling, and a build without whole-program optimization.

## What it found

Before the last commit the rig made 135 runs, with 680 faults and 51 million messages, and 114 passed. The scenarios as they stood found three of the following. The others came from crossing two scenarios with `--set`, such as an overloaded link with a program under `hitless exec`.

| finding | run | how it ended |
| --- | --- | --- |
| A primary of d15bcc54 never admitted a new standby, so no pair could be upgraded. A new field of `Hello` stood where that version has another. `make test` does not run the former version. | `upgrade-resume` 1260042, `upgrade-block` 1260044 and 1260051 | Mended in 8c2fd5dc, within an hour of the change. |
| If `hitless exec` was killed while the gateway was overloaded, its successor aborted most of 400 associations, and did not log why. | `overloaded-link` with sockets, 1260032 and 1260043 | Mended. It is now `exec-overloaded`. |
| With two networks and stateful firewalls, each SHUTDOWN ACK of a young association left by a path that the peer did not hear, so it aborted. | `two-networks` with firewalls, 1260060, 1260071, 1260133, 1260149 and 1260164 | Mended in b0943e8c. A COOKIE ACK can still leave by such a path, and that dial then fails. |
| The primary dropped its standby in four bursts of four. | `holding` 1260088 and 1260102 | Both gateways shared two cores, so the standby was starved, and a rule drops it after 2 s. The manual now says so. With a core each it was kept in two bursts of two. |
| One association of 2,040 ended, and one had no delivery for 3.1 s. | `overload` 1260121 | [Open](stalls-beyond-capacity.md). |
| Carrier peers aborted three short-lived associations on an overloaded link. | 1260032 | Open, and not traced. It looks like the known abort of a slow close. |

## Other runs that failed

| run | why |
| --- | --- |
| `choked-link` 1260005 | A stall of 6.9 s, which [breaks no promise](stalls-beyond-capacity.md). |
| `long-stop` 1260086 | [The scenario was wrong](changed-tests.md). Seven associations of carrier peers also ended in its burst onto disks of 20 MB/s, which its `double` excuses. |
| `spool` with relays, 1260054 | The rig took a spool's table for failed sends. And 306 relayed sends came back to two workers after `Lost`, which the library's header allows under one name. The rig now checks those names. |
| `chaos-shards` with relays, 1260027 | The same. The checker also cannot tell how far a worker got that died with its lineage, or whose commit named no association. So **workers under `chaos` are checked only by the simulator.** |
| `exec-twins` with pauses, 1260058 | The checker allows a program one turn, and a paused twin had two. `exec-deposed` restarts that twin after it has woken. **A second turn is not checked.** |
| `exec` 1260155 | Spoilt: the host took 1.35 s from each core. Messages waited 60 to 100 ms, so the script never saw the program catch up. None was wrong. |
| `selftest` 1259001, on four cores | An idle primary logged `starved` and switched over, which hid a planted error. Why it was starved is not known. The errors are now planted in the order of time. |
| `spool-relays` 1259002, on four cores | Spoilt: the primary logged `starved` in the burst, and switched over before the blow. |

Two short runs, 1260046 and 1260051, shared their cores with `impostor`, `factory-timers` and `failover-while-draining`, which passed.

## The soak

Ten minutes at 0.3 of the rated load, on 73123566, passed: 263 faults, 10.8 million messages and a worst stall of 1.04 s. Each gateway grew by 4 to 5 MB over the last 66 faults. It did not run at the full load.

## The workloads

The files were unchanged, and each had its `# options:`. With the default number of shards, these run side by side only under a load that most runs did not reach.

| size and shards | passed | missed |
| --- | --- | --- |
| full, on an idle machine, three runs of dcfd2e8e | `many-associations` | `rated`: a p99 of 5.0 to 5.9 ms, for 3. d15bcc54 had 8.2 to 8.7. |
| full, on five or ten cores | `card-failure`, `storm`, `thin-link` | `rated`: a p99 of 143 ms and a stall of 651, while the host was compiling |
| full, three side by side | `thin-link` | |
| 0.1 | `surge` | |
| 0.3 | 25: all the others, but for `storm-on-a-thin-link` and `ten-pairs` | `switchover`: stalls of 71 ms, and 55 at 4688e227, for 50 |
| 0.3, three side by side | `card-failure`, `failover-while-draining`, `kernel-peers`, `last-machine`, `link-then-primary`, `process-crash`, `shadowing`, `stale-primary`, `workers` | `switchover`: 292 ms |
| 0.3, one | `card-failure`, `link-then-power`, `pause-then-kill`, `workers` | |

In all three runs of `switchover` the worst stall came seconds after a switchover, so the busy host is the likely cause. Nothing proves that. `ten-pairs` is [measured apart](../docs/performance.md).
`storm-on-a-thin-link` passed at full size on ten cores. It alone ran on the last commit, 80586415.
