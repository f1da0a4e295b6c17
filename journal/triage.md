# Sorting packets by urgency

**Decision.** The packets of established associations are served in the order of their arrival. We built a stage that let SACKs, heartbeats and closes overtake DATA, and dropped copies of DATA that was still waiting.
It carried less and saved no association, so it is gone. Its commit is 0a195208.

## The problem

No window stops an association from sending one chunk, or from repeating it. With 20,000 on one core, over half of the DATA that came was copies. The socket overflowed, and a quarter of the heartbeats went unanswered.

## What was tried

Once packets had waited for 60 ms, the node read ahead and kept the queue of new DATA itself. It took 256 packets from it in a turn, when the earlier answers had left.
Each row is one run of `tools/overload.py` on a shared host, with one core a machine and a power cut of the primary.

| associations, offered | build | carried in + out, thousands/s | longest inbound gap, ms | ended |
| --- | --- | --- | --- | --- |
| 20,000, 300,000/s | no sorting, and no [allowance in the timers](own-lateness.md) | 47 + 15 | 3,402 | 0 |
| | sorting, with a COOKIE ACK for DATA that has waited 350 ms | 27 + 11 | 4,652 | 0 |
| 12,000, 250,000/s | no sorting | 82 + 42 | 702 | 0 |
| | sorting, without that sign of life | 62 + 22 | 1,256 | 0 |

## Wrong guesses

- **A sign of life costs as much as the SACK that it stands for.** They grew to 30,000 a second, which lengthened the wait that caused them.
- **Copies were not the cost.** Over half of the gateway's time is the kernel's, for reading and sending, and a copy must be read either way. To queue the new DATA added an allocation and a second copying to each packet.

Single runs here differ by up to a quarter, so the loss is not proven. But nothing showed a gain. Sorting could pay in the kernel, before the read.

## Where 20,000 associations stand without it

These are single runs on a quiet host, with two cores a machine, which carried about 170,000 messages/s. No association ended, the roles and the standby held but for the crash, and memory stayed under 240 MB.

| offered | crash | longest gap in, ms | out, ms |
| --- | --- | --- | --- |
| 500,000/s for 60 s | none | 427 | 10,341 |
| | primary | 817 | 12,926 |
| 500,000/s for 10 s | standby | 638 | 7,662 |
| 1,250,000/s for 10 s | primary | 1,023 | 10,347 |
| | standby | 775 | 8,108 |

Every run fails by its outbound gap, which we have not traced. A run with two Linux peers had all 20,000 up when our time limit ended it, and was not judged.
On one core, 300,000/s for 20 s ended none either, but an inbound gap was 4.7 s.
