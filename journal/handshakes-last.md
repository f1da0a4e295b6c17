# New handshakes go last

**Decision.** A sender's INITs wait behind its cookies, and while the node is behind it answers only about 1,200 a second. An INIT that is repeated while it waits is answered once.
Every usrsctp association gets its round-trip samples again, because they now meet no queue.

## The problem

128,000 associations that dialled at once stalled for 7 to 11 s at a power cut, and sometimes 1,400 failed while they opened. The capture of 64,000, with one core a machine, showed one cause for both.

We answered every INIT within 0.27 s, and so invited 64,000 cookies that took 3.3 s to redeem. A `quick` peer repeats its cookie, probes the path, and gives up after 3.2 s. Its cookie was still in our queue, so we opened an association that it at once aborted: 3,283 of them.
The others took the cookie's wait for their round trip. At a timeout usrsctp resends nothing that is younger than its estimate, so they needed several doubled timeouts.
The [samples](bug-slow-handshake-spoils-round-trips.md) would have mended that, but they had made each handshake dearer, which was the regression, and had then been rationed to 4,000 a second.

[INITs went first](avalanche.md) because their wait counts three times as much in the estimate. That was right before there were samples. With them, it only matters that the *sample* does not wait.

## Measured

| build | cores a machine | associations | longest wait of a cookie, s | failed | worst stall, s |
| --- | --- | --- | --- | --- | --- |
| b1e299d2: INITs first, samples rationed | 1 | 64,000 | 3.34 | 3,283 | 19.8 |
| cookies first, samples for all | 1 | 64,000 | 0.20 | 0 | 7.8 |
| the same, with [open windows beside a dead address](own-lateness.md) and the rest of that entry | 4 | 128,000 | 0.10 · 0.09 · 0.39 | 0 · 0 · 0 | 2.24 · 2.31 · 12.3 |

In the first two rows the peers' cores were full too. The last row is `tools/speed.py crowd=128` on 32 cores.

Its run of 12.3 s met a host that withheld a tenth of the time. Four associations waited over 3 s, and the one that we traced had got no samples. Samples that wait for 100 ms must be corrected, and one time stamp in 4,000 does not show its byte order, which fits that count.
The order is now taken from our own clock where the seconds agree with it. Three new seeds then gave 2.25, 2.25 and 2.24 s on a quiet host, and none failed.

## Wrong guesses

- **The ration of samples** gained nothing that we could find, and left most associations with a spoilt estimate. It is gone.
- **To ration the reading of INITs** kept them in the kernel, where their repeats could not be seen. We answered 60,000 stale ones after the crowd was up. They are now read freely, and wait in the node.
- **A heartbeat that comes behind a cookie** was made at the INIT's timeout. It drew sixty samples of half a second or more.

## The cost

The pair opens about 30,000 associations a second, so the last INIT of 128,000 waits for 3 s. A peer that gives up sooner has to dial again, but has lost nothing.
