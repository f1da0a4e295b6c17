# When many holes filled, healthy peers lost their calls

Found by the outside test of the limits (limits-3).

**How it showed.** 1,400 associations each held 1.5 MB behind a lost chunk, and resent it within 0.4 s. A peer with carrier timers, which had lost no packet, lost 18 to 20 of its 20 associations.

**Cause.** Each packet that filled a hole used up a turn, and all other packets waited behind it in one queue. The fillers were small, so they took the lane for associations with little waiting. Signs of life were given only while the gate was shut, and it was open.

**Fix.** `node::CostlyPackets` holds the packets that may release over 32 KiB: DATA inside a hole, an ABORT, and the cookie of a restart. They are taken from each peer in turn, and are charged for what they have released. Their repeats are dropped, and all other packets overtake them.
Signs of life are now also given once the node has kept packets waiting for 250 ms, and to the sender of a costly packet that waits. While the gate is open, an association gets one COOKIE ACK in 100 ms at most, and only for DATA that may follow a timeout. Otherwise a queue at the peak would draw 200,000 more packets a second.

**What we considered.** The report proposed the bulk lane for the fillers. But the lanes take turns by the packet, so the others would have had one packet for each filler, about 300 a second.
The filler could also be acknowledged at once, and the messages released in slices. Its peer would then not wait. But a successor would have to search every reassembly queue, and a SHUTDOWN would have to wait for the slices. One filler releases at most 8,192 chunks, which takes a few milliseconds.

**Measured.** The script loses no call, and all is delivered in 11.5 s. With 2,000 associations, 3.4 GB and a power cut 2 s into the filling, the healthy peers lost no call and waited at most 1.7 s.

**Cost.** A filler waits for those of other peers, at worst for as long as all take. Packets that wait in the kernel because the cores are too slow still draw no sign of life, since that would add to the overload.

**Tests.** `LongQueues.BystanderOvertakesTheHolesThatFill` and `SlowDisk.PeerWhosePacketsWaitGetsSignsOfLife`.

## The filler must not wait either

**Found by** the outside test of the peak (peak-3). A usrsctp peer with carrier timers had holes of its own, beside 2,000 associations with 1.2 MB each. It lost 23 of its 33 associations, where 3.0.0 lost 2.

**Cause.** Its fillers waited their turn for up to 5 s. A COOKIE ACK clears usrsctp's count of errors, but not that of a chunk's sends, and it aborts at the thirtieth.

**Fix.** We built what we had only considered. A filler before a long queue is held like any other chunk, and acknowledged with the turn. Its association joins the `OwedDeliveries`, which are delivered at the pace, the shortest queue first. `CostlyPackets` now holds only ends.
The two objections were small. A successor notes each association that holds anything as it wakes it, and searches that queue at the pace. And an end first delivers what is owed, so a graceful one waits for the pace, when the peer has already finished.
At first the peer's SHUTDOWN ACK waited for that, and usrsctp gave up 24 closes of 33 (limits2-2). Now it gets its SHUTDOWN COMPLETE at once, and only the `Down` waits.

| other option | why not |
| --- | --- |
| Take turns by work, and not by packet | It saves only the small fillers. The brief's 4 GB take 8 s, and usrsctp has 3.6. |
| A new fact for what is owed | The store already shows it. |

**Measured.** `fillers_wait_too_long.py` loses none of the 33. The queues drain at 475 MB/s, as before.

**Cost.** The messages behind such a hole come one turn later. Beside a mate of 3.0.0, which would not look for them, they are delivered at once and at no pace, as that version does.

**Tests.** `OwedMessages.*`, `LongQueues.FillersAreAcknowledgedBeforeTheirQueuesAreDelivered`, `SuccessorDeliversWhatWasOwed` and `NothingIsOwedBesideAMateThatWouldNotDeliverIt`.
