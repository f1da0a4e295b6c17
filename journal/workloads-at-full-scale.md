# Every workload at its full scale

**Result.** Of the 35 workloads other than `ten-pairs`, 30 passed at the first try, on b9fee56c with their own seeds. No run lost, repeated or reordered a message. `ten-pairs` is in [the figures](../docs/performance.md).

The machine is a virtual Xeon. Most ran two at a time, on twelve cores each and one disk, beside compilers and tests on eight other cores. `rated`, `surge`, `many-associations`, `kernel-peers` and the two of the proxy had 24 cores.

| what failed | its limit, ms | the run | a second run | a88c4fc7, beside the second | cause |
| --- | --- | --- | --- | --- | --- |
| `routed-sites` | 2,500 | **8,178** | 1,019 | 1,021 | [A peer's window stopped growing.](bug-usrsctp-stays-in-fast-recovery.md) |
| `spares` | 2,500 | **2,635** | 1,019 | 1,019 | The same association fell steadily behind, so probably the same. |
| `adoption` | 1,500 | **1,543** | 1,016 | 1,017 | See below. |
| `switchover` | 50 | **121** | 29 | 17 | Both directions stood still, 10 s after the last fault. Not traced; the other lane shared the disk. |
| `rated`, its p99 | 3 | **4.6** | | | A round and a commit take longer. a88c4fc7 has [5 ms or more](../docs/performance.md) with cards. |

The second runs only compare the versions. The first ones stay failures.

**`adoption`.** The standby lost power while the busiest association wrote to it. Its last SACKs were lost with it, and the primary sent no other, though it had 20 more chunks. The peer's timer of 1 s then took 1.54 s.
A SACK for each association that has lately been answered through the mate, once that has gone, would open such a peer's window at once. It is not built.

## Rolls

`hitless-drill --upgrade-from` went from a88c4fc7 to 489069a6 and back half-way, and then all the way. Nothing was lost, and no association ended.

| load | the worst wait, ms |
| --- | --- |
| rated, with the default peers | 694 |
| 20,000 associations and 400,000 messages/s over IP | 178 |
