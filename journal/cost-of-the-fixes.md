# What the fixes of 2.0.1 cost

At the rated load the gateway takes about 4% more CPU. Under `hitless exec`, osmo-stp's highest rate has a median 11% lower, and its median latency at the rated load is 0.8 ms longer. All fixes stay.

The two commits took turns on an idle virtual machine of 32 cores (AMD EPYC). Each cell has all three runs. No message was wrong.
The fixes were measured together. They include [the parity](bug-bad-sector-costs-its-batch.md), which adds a block to each sync, and the retained reads.

| | c1eee994 | cf82e116 |
| --- | --- | --- |
| `steady=60`: CPU a message, µs | 29.5, 30.7, 30.0 | 31.1, 31.1, 30.8 |
| its p99, ms | 4.0, 4.5, 4.3 | 4.9, 4.0, 4.3 |
| osmo-stp at 30,000/s: p50, ms | 3.5, 3.2, 3.3 | 4.1, 4.8, 3.8 |
| its p99, ms | 27, 19, 11 | 32, 46, 21 |
| the sidecar's CPU a message, µs | 19.4, 20.5, 20.4 | 21.0, 17.8, 21.3 |
| osmo-stp's highest rate, messages/s | 120,300, 115,500, 121,400 | 109,800, 107,000, 102,900 |

```sh
tools/speed.py steady=60
python3 drill/exec_bench/bench.py build/bin m3ua --uneven rate:30000 window:8000
```

Each measurement of osmo-stp lasts 3 s, so the retained reads had not grown to their full minute, and none had expired.

At adf8cff1, before the parity, the gateway's cost was within the noise, and osmo-stp's highest rate was 2% lower.
A series at 72146a9c was spoilt: in each run of 7.5 s the cores waited 40 to 60 s in all for their host. Its p99 was 25, 55 and 14 ms, against 28, 45 and 16 for c1eee994.
