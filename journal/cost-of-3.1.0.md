# What the bug fixes of 3.1.0 cost

The proxy takes about 4% more processor time for a message. At the rated load and at 400,000 and 600,000 messages/s, three runs show no cost in time, and every power cut stays within 500 ms.
osmo-stp under `hitless exec` carries about 9% less, but its benchmark changed between the two commits, so that is not the cost of the fixes alone.

## The method

3.0.0 (a88c4fc7) and 7992cc91 were each built with `make all`, and took turns on an idle virtual machine of 32 cores (AMD EPYC), 3.0.0 first.
Each ran three times, with the default settings, no warm-up and the drill's records in memory. The drill's seeds were 3101, 3102 and 3103 for both.

    tools/speed.py --seed N rated,cards ten=400,cut ten=600,cut proxy=60
    python3 drill/exec_bench/bench.py build/bin m3ua window:8000 rate:30000

Each commit ran its own tools, which differ in two ways:

- `bench.py` runs osmo-stp under `--finished-by rest` in 3.0.0, and under `--finished-by answer`, as its packaged unit does, in 7992cc91.
- The drill of 7992cc91 gives the pool `balance = "spread"`. That was the default in 3.0.0, so the proxy has the same task in both.

## The figures

A cell has one figure for each run, in the order of the runs, and no run is left out. Bold marks the rows in which every run of 7992cc91 is worse than every run of 3.0.0.

| | 3.0.0 (a88c4fc7) | 7992cc91 |
| --- | --- | --- |
| `rated,cards`: p50, ms | 3.32, 2.97, 3.19 | 3.34, 3.42, 2.96 |
| `rated,cards`: p99, ms | 12.98, 5.55, 5.80 | 6.77, 6.09, 5.85 |
| `rated,cards`: worst stall, ms | 47, 10, 12 | 17, 9, 14 |
| `rated,cards`: CPU a message, µs | 20.4, 19.3, 20.1 | 20.5, 21.0, 19.5 |
| `ten=400,cut`: p50, ms | 12.32, 11.11, 11.96 | 11.76, 11.47, 11.11 |
| `ten=400,cut`: p99, ms | 36.44, 43.52, 65.27 | 57.15, 53.08, 42.20 |
| `ten=400,cut`: worst stall, ms | 302, 322, 397 | 299, 309, 309 |
| `ten=400,cut`: takeover, ms | 33, 30, 35 | 29, 30, 32 |
| `ten=400,cut`: CPU a message, µs | 11.3, 10.5, 11.2 | 11.1, 11.0, 10.5 |
| `ten=400,cut`: peak memory, MB | 233, 226, 226 | 232, 219, 231 |
| `ten=600,cut`: p50, ms | 18.81, 15.70, 14.88 | 16.91, 16.65, 17.43 |
| `ten=600,cut`: p99, ms | 128.71, 88.61, 83.89 | 85.46, 103.81, 97.78 |
| `ten=600,cut`: worst stall, ms | 419, 310, 366 | 374, 364, 376 |
| `ten=600,cut`: takeover, ms | 30, 32, 34 | 32, 34, 28 |
| `ten=600,cut`: CPU a message, µs | 9.0, 8.7, 8.7 | 8.9, 8.8, 8.8 |
| `ten=600,cut`: peak memory, MB | 275, 270, 273 | **278, 284, 281** |
| `proxy=60`: p50, ms | 10.19, 9.40, 9.96 | 10.26, 9.77, 10.36 |
| `proxy=60`: p99, ms | 17.37, 15.86, 18.55 | 18.61, 17.24, 18.35 |
| `proxy=60`: worst stall, ms | 23, 21, 29 | 26, 22, 27 |
| `proxy=60`: CPU a message, µs | 36.0, 35.6, 34.6 | **37.0, 37.0, 37.9** |
| osmo-stp, `window:8000`: messages/s | 111,886, 119,496, 120,704 | 108,740, 116,281, 107,265 |
| osmo-stp, `window:8000`: p99, ms | 94.58, 88.07, 82.58 | 95.08, 88.36, 97.17 |
| osmo-stp, `window:8000`: the sidecar's CPU a message, µs | 7.8, 7.2, 7.5 | **9.4, 8.8, 9.7** |
| osmo-stp, `window:8000`: the program's, µs | 8.4, 7.8, 7.7 | 8.0, 7.7, 8.2 |
| osmo-stp, `rate:30000`: p50, ms | 6.02, 5.86, 5.78 | 6.00, 5.97, 6.06 |
| osmo-stp, `rate:30000`: p99, ms | 8.82, 8.47, 8.31 | **8.84, 8.90, 8.92** |
| osmo-stp, `rate:30000`: the sidecar's CPU a message, µs | 15.2, 14.5, 14.2 | **16.1, 15.5, 16.5** |
| osmo-stp, `rate:30000`: the program's, µs | 11.1, 10.9, 10.8 | 11.5, 10.6, 11.2 |
| both commands from start to end, s | 67.9, 66.6, 66.8 | 69.0, 67.9, 68.0 |

**No message was wrong.** In the 24 drills none was lost, repeated, reordered or corrupted, and no association ended. Each power cut caused one takeover, and there was no other.
In the twelve steps with osmo-stp none was lost, repeated, reordered, rejected, unanswered or set aside.

## Beyond the noise

The percentages compare medians. Three runs are few: among so many rows, one or two may part by chance. No difference is traced to a single change.

- **The proxy's CPU** rose by 4%, from 35.6 to 37.0 µs a message. Its p50 is 3% higher, with ranges that overlap.
- **Peak memory at 600,000 messages/s** rose by 3%, from 273 to 281 MB. At 400,000 the ranges overlap.
- **The sidecar's CPU** rose by 25% at the highest rate and by 11% at 30,000 messages/s, where the p99 rose by 0.4 ms.
  The highest rate fell by 9%, from 119,496 to 108,740 messages/s. It was lower in each of the three turns, though the ranges overlap. It is still above the target of 100,000.
  These rows compare `rest` with `answer`, which cost about a sixth more in two rough runs on a busy host. That may be all of the difference. The two commits were not run under one contract, so what the fixes cost `hitless exec` is not known.

## Within the noise

The ranges overlap for every latency, stall, takeover and CPU figure of `rated,cards`, `ten=400,cut` and `ten=600,cut`. The median CPU a message moved by +2%, -2% and +1%.
In `rated,cards` both commits miss the targets of 5 ms for the p99 and 15 µs a message, in every run.

The first run of 3.0.0 has the worst p99 in `rated,cards` and `ten=600,cut`. The virtual cores waited 7.5 s in all for their host in that run, against 1.2 to 2.7 s in the other five.
It widens the ranges of 3.0.0. Against its other two runs alone, the p50 of `ten=600,cut` is 1 to 2.5 ms higher, so a small cost there is not ruled out.

SCTP over IP, shadowing, storms, overload, an idle pair, the libraries and a power cut under the proxy or `hitless exec` were not measured.
