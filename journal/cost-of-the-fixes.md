# What the fixes of 2.0.1 cost

The gateway's cost at the rated load has not changed beyond the noise. Under `hitless exec`, osmo-stp's highest rate has a median 2% lower, and its p99 at the rated load is no better. All fixes stay.

The two commits took turns on an idle virtual machine of 32 cores (AMD EPYC). Each cell has all three runs. No message was wrong.
The fixes were measured together, at adf8cff1. That has [one charge for each message](bug-notice-aborts-both-gateways.md), the disk's budget and the retained reads, and lacks the later commits.

| | c1eee994 | adf8cff1 |
| --- | --- | --- |
| `steady=60`: CPU a message, µs | 30.6, 30.7, 29.5 | 29.9, 29.2, 30.0 |
| its p99, ms | 4.9, 4.1, 4.0 | 4.0, 3.7, 3.8 |
| osmo-stp at 30,000/s: p50, ms | 3.5, 3.2, 3.1 | 3.6, 3.5, 3.5 |
| its p99, ms | 32, 10, 18 | 12, 35, 43 |
| the sidecar's CPU a message, µs | 20.8, 20.8, 20.1 | 21.7, 19.3, 19.3 |
| osmo-stp's highest rate, messages/s | 96,700, 114,800, 117,300 | 112,800, 108,800, 113,600 |

```sh
tools/speed.py steady=60
python3 drill/exec_bench/bench.py build/bin m3ua --uneven rate:30000 window:8000
```

Each measurement of osmo-stp lasts 3 s, so the retained reads had not grown to their full minute, and none had expired.
