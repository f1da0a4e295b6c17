# The deliveries of a worker that lags

**Decision.** Deliveries that stay far behind a mailbox's cursor lie in pages of 64 numbers. They are copied and removed by the page, and a commit's check copies none. In an overload they took a third of each loop, and now take under 6%.

## The problem

A trace of an overload after a rejoin showed single commits of 10 to 50 ms on the primary's loop, which is longer than the lease. They also took 8% of the standby's loop.

The mailbox keeps at most 2,048 stretches behind its cursor, and [copies older deliveries into a tree](runs.md), so that they keep no run from being freed. That was meant for the odd message.
But the cursor is the fastest worker's, and at the peak 2,048 stretches are a sixth of a second. So all of a slower worker's deliveries went into the tree.
Each was searched for and copied into a run of its own three times: to be delivered, to be checked and to be consumed. Each copy waited for the cold line of a payload's count, and the tree's nodes held only four.

## The options

| | |
| --- | --- |
| Keep more stretches, or count runs in their place. | Not built. It only puts the problem off, and one stuck worker would keep up to 200 MB that nobody is charged for. |
| Pack old deliveries into new runs. | Not built. A lone one would take 500 bytes, and a packed run can become sparse again. |
| **Pages, with a bit for each number and a place for each delivery that is there.** | Chosen. A lone delivery takes 40 bytes more than it did. |

## What it gained

`pair_speed --associations 20000 --workers 4 --skew 0.75 --turn-us 1000 --shards 12 --lag-ms 800` has three of four workers read nothing for 0.8 s. These are two seeds, and both builds shared each core of a busy Xeon.

| | before | after |
| --- | --- | --- |
| the primary's time on requests, ns a message; about 150 without a lag | 558, 504 | 307, 296 |
| the standby's on the log | 1,099, 1,252 | 948, 1,071 |
| the primary's longest step, ms | 43.6, 19.1 | 25.8, 23.7 |
| the standby's | 25.2, 14.4 | 13.7, 10.7 |

In a profile with a lag of 1.5 s, the old deliveries took about 7.5% of the primary before and 2.2% after. Neither build ended that run in order, since the benchmark's peers heed no window and resend nothing.

In the real pair, `tools/speed.py ten=1100,hiccup,ip` overloads the Xeon. These are two seeds, in opposite orders. The rig's own cores were at their limit in all four runs, and all four miss the hiccup's aim.

| | before | after |
| --- | --- | --- |
| the mailbox's deliveries, % of the primary's loop | 32, 34 | 1.3, 3.9 |
| and of the standby's | 31, 33 | 1.9, 5.7 |
| longest wait, s | 13.0, 9.5 | 3.9, 4.9 |
| p50, s | 3.3, 2.4 | 0.2, 1.0 |

So the tree fed the overload: the later the workers were, the more each delivery cost.

The benchmark's longest step has all shards' work in it, on one core, for three commits of 4,096 deliveries each. So it does not show that a commit now fits the lease.
A commit is still one step, and may consume 65,536 deliveries.
