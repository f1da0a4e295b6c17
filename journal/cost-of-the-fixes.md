# What the fixes of 2.0.1 cost

At the rated load the gateway takes about 2% more CPU, and its median latency is 0.4 ms longer. Under `hitless exec`, osmo-stp's highest rate has a median 10% lower, and its median latency at the rated load is 0.5 ms longer. All fixes stay.

The two commits took turns on an idle virtual machine of 32 cores (AMD EPYC). Each cell has all three runs. No message was wrong.
The fixes were measured together. They include [the parity](bug-bad-sector-costs-its-batch.md), which adds a block to each sync, and the retained reads.

| | c1eee994 | 94afda06 |
| --- | --- | --- |
| `steady=60`: CPU a message, µs | 30.5, 30.2, 30.4 | 31.1, 30.8, 31.8 |
| its p50, ms | 2.8, 3.2, 2.2 | 3.2, 3.6, 2.6 |
| its p99, ms | 13.0, 8.8, 5.0 | 8.8, 11.4, 9.9 |
| osmo-stp at 30,000/s: p50, ms | 3.8, 3.9, 3.7 | 4.5, 4.3, 4.2 |
| its p99, ms | 14, 14, 94 | 13, 8, 7 |
| the sidecar's CPU a message, µs | 21.9, 22.1, 21.1 | 22.0, 22.6, 22.2 |
| osmo-stp's highest rate, messages/s | 106,100, 102,600, 104,500 | 87,600, 94,300, 94,800 |
| the cores' wait for their host, s in all | 12, 15, 2 | 13, 18, 5 |

```sh
tools/speed.py steady=60
python3 drill/exec_bench/bench.py build/bin m3ua --uneven rate:30000 window:8000
```

Each measurement of osmo-stp lasts 3 s, so the retained reads had not grown to their full minute, and none had expired.

At cf82e116, on a calmer host, the CPU was 4% more and osmo-stp's highest rate 11% lower.
At adf8cff1, before the parity, the gateway's cost was within the noise, and osmo-stp's highest rate was 2% lower.
A series at 72146a9c was spoilt: in each run of 7.5 s the cores waited 40 to 60 s in all for their host. Its p99 was 25, 55 and 14 ms, against 28, 45 and 16 for c1eee994.
