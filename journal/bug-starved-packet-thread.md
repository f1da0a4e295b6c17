# Our real-time threads starved the thread that sends

Review: new. Found by the check of the promises. Status: mended.

**How it showed.** For seconds after a change of role, the primary's packets left up to 1.4 s late. Peers aborted graceful closes, and a rolling restart stalled for 3.1 s (`operator` seed 3104, `workers` seed 2611).
Both gateways shared two cores.

**Cause.** A loop that has once been late runs in real time for 10 s, and the WAL's writer always does. The `packets` thread does not. In a profile of such a stall it stayed on one core behind those threads and
got 13 to 18% of it, about half of what it needs, while the other core was a fifth to a third idle. The loop left all sending to it as long as it was awake. The fault is old, but
`wal.always` as the default keeps the writer busy on every primary.

**Fix.** While packets have been unsent for 10 ms, the loop sends too, for at most a millisecond at a time. That would hide a thread that hangs, so a hang is now also told by the threads' own progress.
The loop cannot serve a queue that a starved thread has claimed. So a real-time loop raises the holder of a claim that is 5 ms old to the lowest real-time priority, until it lets go (`host::Claim`).
Without that, packets to half the peers left up to 400 ms late, and a peer aborted its close (`twins` seed 1). Timed claims lasted up to 83 ms, of which the thread ran for under one.

Each run below is 40 s of rolling restarts on five cores, on a host that was itself held up at times:
`run.py . OUT calm --set seconds=40 --set 'faults=["term standby; start standby; until protected; term primary; start primary"]'`.

| | worst stall of each run, ms | associations lost |
| --- | --- | --- |
| c223497 | 711 | 0 |
| c223497 with `wal.always` | 2,615 | 0 |
| before the fix | 3,080 and 2,096 | 3 and 2 |
| before the fix, without `wal.always` | 908 | 0 |
| before the fix, with `realtime_priority = 0` | 398 | 0 |
| with the fix | 460, 454, 512 and 655 | 0 |

**Test.** `StarvedPacketThread.*` and `ClaimedQueue.*`. All three scenarios have passed since, with their seeds.

**Cost.** A loop whose packet threads are overloaded now spends time on sending. A thread that spins for ever with a claim does so in real time, until the hang is noticed. The highest rate was not measured again.

**An attempt that was replaced.** The loop first lent its priority by waiting a millisecond a turn for the holder's mutex. That broke P23, by which no other thread makes the loop wait: `ClaimedQueue.MakesNoLoopWait`. The table is of that form.

**Not tried.** Real time for the packet threads: under heavy load they never sleep, and the kernel could throttle them and the loop alike.

Attacked: the rig's `twins` found the claimed queue. The loan of priority was attacked only in its first form, by stopping the threads for 2 s. A million numbered packets, with the threads stopped for 40 ms at a time, came once and in order, and none left after the fence. Five drills, idle and up to 20,000 messages/s, logged no false hang. A lasting overload was only read.
