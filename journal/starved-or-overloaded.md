# Starved or overloaded

**Decision.** A node is *starved* if other programs have most of its cores' time and one of its threads waits twice as long as it runs. Its loop then does the I/O threads' work, and a primary switches over to a mate whose cores are free.
A node that is merely overloaded keeps its role.

**The problem.** With eight busy loops on each of the primary's cores, its real-time loop looked sound while its I/O threads starved. It dropped its standby, and a crash ended 1,652 to 2,000 associations.

| option | verdict |
| --- | --- |
| Judge by the threads' waits alone. | Not built. They also wait for each other under overload, and an idle standby never waits, so two gateways on the same cores would swap roles. |
| Give the I/O threads real time. | Not built. They never sleep under load, and would starve each other and the kernel's work. |
| Read `/proc/stat` as well, and take the work back (kept) | At the rated load the primary switched over within about half a second, and the power cut that followed ended nothing. The worst stall was 148 ms. With both machines crowded there was no switchover, and it was 239 ms. One run each. |

**A wrong guess.** The state first ended when others had less than half of the cores. But the loop's real time takes half of two cores, so it came and went. It now lasts while they have an eighth and nothing is idle.

A node that has handed over does not offer its cores for ten minutes, because what starved it may follow the role.

**Spare capacity.** The loop's busy time misleads: it was 53% at 25,000 messages/s and 42% at 150,000. `Headroom` leaves out the fixed cost of each turn, and adds what the standby sends for the primary. It has not been calibrated against a measured peak, and knows nothing of the I/O threads or of a smaller mate.

**A standby that its own primary starves.** On five cores the rig gives both gateways the same two. Its scenario `holding` then cost the standby in two runs of two, always while the peers filled the backlog.
We first suspected the limit on how long packets wait, but they waited 90 ms at most. The standby said that it was starved, took only 55 MB/s, and was dropped after 2 s of that, as the rule demands. On nine cores the same seed passed.

## A flaw of the primary's own kept the role in place

The hand-over at first demanded a protected pair. But once messages have waited for seconds the pair has the flaw `link-rate`, so a primary that was starved in a storm could never hand over.
One run of `storms` in 400 met that. Now only what the standby would lack counts.
