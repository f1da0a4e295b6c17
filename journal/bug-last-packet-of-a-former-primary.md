# A former primary's last packet

A machine without the kernel's fence can send one batch of packets after its successor has begun. Those packets change nothing at the peers, and no code has changed.

**Found by** the judge, in 6 of the [300 pairs that lost a site](site-loss-of-300-pairs.md), and in 14 of an earlier run. Their records were not kept, so we cannot say which of the causes below each had.

## Three ways to that report

The first two were run on one machine: 100 associations of usrsctp, 3,000 messages/s each way, and `kernel.fence = false`.

| cause | how it was made | the judge's stale chunks | messages lost, repeated or out of order |
| --- | --- | --- | --- |
| none | six switchovers | 0 | 0 |
| **A thread is held up between its look at the lease and its system call,** as by a host that steals the core | `strace` held the loop's `sendmmsg` for 0.6 s, which caused four takeovers | 14 | 0 |
| the same with the fence | likewise | 0 | 0 |
| **The drill hears of a swap over 0.4 s late,** so the judge gives the successor's packets to that machine's previous term | one swap's time in the first run's manifest, moved by 0.5 s | 678 | 0 |
| A packet waits in the network, since that capture stood at the peers | not run: to a peer it is the second row | | |

In the run of 300 pairs the hosts took up to 63% of the gateways' time and 47% of an etcd member's, so both were likely.
To hold up only the pool's threads showed nothing, because at that load the loop sends by itself.

## Why it changes nothing

Every packet has passed the gate, so the successor holds all that it reveals. Late DATA has the bytes that the successor sends under that TSN. A late SACK acknowledges no more than the successor does. The peer takes either for a duplicate.

`hitless-sim --stall late-packets` holds up all that a primary sends in its last moments, for 0.1 to 5 s, through six switchovers and pauses. Associations open and close meanwhile, and every promise is checked. 100 seeds passed.

## Why it stays

Only the kernel can make the look and the send one step, and that is the fence. `SO_TXTIME` would do it too, but needs its own queueing discipline on the interface. Neither recalls a packet that a card or a switch already has.
The judge's rule stays as strict as it was.
