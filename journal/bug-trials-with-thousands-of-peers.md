# With thousands of peers, a cut of 3 s cost up to 55 s of protection

A standby that misses some peers now probes those first when it is lent its address. Its trial lasts for as long as they keep answering. With 6,000 hosts the pair is protected again 4.5 to 5.9 s after the repair.

**Cause.** A trial lasted 400 ms, in which the standby could probe about 1,060 peers, taken in the order of their keys. Trials come every 3.9 s, so each cleared a chance sixth of the missed ones.

| option | why, or why not |
| --- | --- |
| Make the trial as long as a walk over all the peers | That is 2.3 s, and a trial that fails keeps the missed peers waiting for as long. |
| Only let it last while it makes progress | Two missed peers among 6,000 are a second apart in the walk, so it would end between them. |
| Only probe the missed peers first | More than 1,060 of them would still need several trials. |
| **Both** | A trial that fails is as short as before. |

Only the last was built. These are single runs on real gateways, on four cores of a busy machine.

| hosts missed, of 6,000 | before | now |
| --- | --- | --- |
| 4 | not measured | 5.9 s |
| 256 and 2,048 | 14 to 55 s in seven runs | 4.5 and 4.9 s |

**A wrong guess.** The standby first preferred the peers for which its own table blamed it. The primary pairs the rounds differently and blamed it for a few more, which then waited for chance again. It now prefers every peer whose last round failed.

**What is left.** Up to 3.5 s pass before the next trial, and the other peers then take up to 2.3 s to be probed again.

**Test.** `ThousandsOfPeers.*`.
