# One overloaded core stays behind the peers' timers

**Found by** the overload drills with 20,000 associations. `hitless-sim --class slow-cores` shows it. It is open.

**Cause.** Every association is down to one chunk in flight, and a round of all of them takes longer than the peers' timeout. Their repeats and heartbeats then keep the queue up. In seven traces there were about as many heartbeats as packets of DATA, or more.

| attempt | seeds of 60 that fail |
| --- | --- |
| none | 11 |
| No heartbeats on sound paths while answers are late | 8 |
| No SACK for a duplicate within 150 ms of the packet before | 12 |
| Sends yield when answers wait 60 ms, not 400 | 10 |
| Those three together | 8 |
| SACKs are delayed for up to 80 ms, not 50 | 3 |
| All output lingers for 150 ms while the node is 80 ms late | 3 |

None cures it. The last two only move the wait out of the socket, where the check sees it, and take a SACK past a timeout of 100 ms. So none is in.

**Test.** `sim.known_bug_storms_on_slow_cores`.
