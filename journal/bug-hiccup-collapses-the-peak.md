# A short shortage of processor time cost many times its size

Found by the outside test of the peak (peak-1, and K78). Status: **partly mended**. [sends-wait-for-sacks](sends-wait-for-sacks.md) has the trace, the designs and every run.

**How it showed.** At 600,000 messages/s over IP, 30% of the gateways' cores were taken for 2 s. That is 0.6 s of work, but messages waited 2.4 to 8.7 s, and some were still late 16 s afterwards.

**Cause.** Three things fed each other.

1. The node answered a shortage by holding messages back, though most of its time goes into packets.
2. With stolen cores a round takes 5 ms. Its packets then needed two forks, which used up the round's time for input. The peers' packets waited up to 120 ms, above all once the requests had their double share.
3. The peers timed out. After a second timeout a busy peer's window grows by one packet in a round trip, so it carried a quarter of its rate until the pair was nearly idle again.

**Fix.** A node that falls behind delays small sends, so that they leave with SACKs. Requests yield before the peers time out. One fork takes a long round's packets, and the node's own long rounds no longer count against the link.

**What is left.** On an EPYC at 600,000/s the longest wait over IP was 3.2 to 6.0 s. It is now 2.0 to 3.4 s, and 1.4 to 2.4 s over UDP. In those runs no message was late that fell due 3 s after the shortage.
But the test allows 1.2 s, so **all ten runs there still fail**. A faster Xeon failed at 750,000/s. It now passes there, and in one run of three at 950,000.

[The last comparison](../docs/performance.md) shows less. Over IP a88c4fc7 waited 2.4 to 3.2 s, and b9fee56c 2.3 to 3.0, which is **no gain in the longest wait**. In two of those four runs messages were late again 3 s after the shortage. Over UDP one run of four passed.

**Attempts that failed** are in [that entry](sends-wait-for-sacks.md#what-lost).

**Cost.** While input waits, a small send may wait 150 ms where it waited 45. So an application that floods one association delays its sends on the others by that much.

**Tests.** `sim.keeps_up_through_a_hiccup_at_the_peak` fails three seeds of three under the former policy, and now has a worst wait of 208 ms. It has no threads and no congestion windows, so it shows only the first cause and the timeouts.
`Sending.DelayedSendsLeaveWithTheNextSackWhichTheyDoNotHurry` and the cases of `Load` show the rules. The size of a fork has no test. `tools/speed.py ten=600,hiccup,ip` plays the real case.
