# What the fixes of 3.1.0 cost in speed

We timed 11088ba9 (*before*) and feed3875 (*after*). Later fixes are not in these figures.

**The runs show no cost at the peak. They leave room for about 5% more processor time at the rated load and in the proxy.** They are too few and too disturbed to tell that from noise.
No message was lost, repeated, reordered or corrupted, and no association ended. Each build missed the peak's limit of 500 ms in one run of three.

## Method

Both were release builds, on a quiet virtual machine with 32 cores of an AMD EPYC. It ran nothing else, but its host had other tenants. The builds took turns, the earlier first, for three rounds without a warm-up. The rounds had the seeds 71300 to 71302.

```sh
make setup && cmake --preset release && cmake --build build --target programs
for trial in ten=600,whole,ip rated,cards proxy=60; do tools/speed.py --seed $SEED $trial; done
```

*Stolen* is the time that the host took from all cores during a trial, by `/proc/stat`. The p99 is that of the worse direction. *Processor* is the drill's `cpu_us_per_message`. Every run is here.

## `ten=600,whole,ip`: 600,000 messages a second, through a power cut

| round | build | stolen, s | p50, ms | p99, ms | longest wait, ms | takeover, ms | processor, µs | carried in/out, of 279,000 a second | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | before | 140.2 | 2,475 | 15,905 | 18,621 | 107 | 8.0 | 243/230 | **failed** |
| 1 | after | 34.8 | 21.0 | 188 | 571 | 35 | 8.6 | 279/279 | **failed** |
| 2 | before | 17.2 | 17.3 | 106 | 409 | 40 | 8.6 | 279/279 | passed |
| 2 | after | 40.4 | 26.2 | 197 | 424 | 32 | 8.9 | 278/278 | passed |
| 3 | before | 21.8 | 17.9 | 105 | 473 | 45 | 8.6 | 279/279 | passed |
| 3 | after | 10.5 | 17.0 | 112 | 448 | 38 | 8.5 | 279/279 | passed |

The wait of 571 ms began at the power cut. That of 18.6 s began before it, while the host took a quarter of the gateways' cores. We traced neither.
The later build's p99 is nearly twice as high in two runs, in which the host also stole about twice as much. Its one calmer run equals the earlier build's, which is all that speaks for the host as the cause.

## `rated,cards`

| round | build | stolen, s | p50, ms | p99, ms | longest wait, ms | processor, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | before | 16.7 | 8.65 | 18.68 | 41 | 18.5 |
| 1 | after | 0.1 | 3.31 | 5.50 | 8 | 15.3 |
| 2 | before | 6.1 | 4.29 | 8.59 | 14 | 18.1 |
| 2 | after | 8.5 | 7.13 | 14.09 | 22 | 18.0 |
| 3 | before | 0.1 | 3.19 | 5.52 | 10 | 15.0 |
| 3 | after | 0.1 | 3.21 | 5.90 | 14 | 15.8 |

In the three undisturbed runs, the later build took 2 and 5% more processor time than the earlier one.

## `proxy=60`

| round | build | stolen, s | p50, ms | p99, ms | longest wait, ms | processor, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | before | 31.6 | 12.22 | 180.35 | 248 | 34.5 |
| 1 | after | 0.9 | 7.22 | 11.04 | 14 | 33.3 |
| 2 | before | 1.8 | 7.60 | 12.06 | 19 | 33.8 |
| 2 | after | 12.9 | 8.98 | 18.81 | 49 | 37.7 |
| 3 | before | 0.1 | 6.49 | 9.73 | 16 | 30.9 |
| 3 | after | 0.3 | 6.96 | 11.96 | 22 | 32.7 |

In the calmest round, the later build took 6% more processor time, and its p99 was 2.2 ms higher. But the rig took 7% more too, and the earlier build's own runs differ by more than that.
