# A real signalling program

**Decision.** We test a real signaling protocol through a failover, against Debian's unmodified osmo-stp. Our M3UA example keeps its whole
state in its checkpoint, so a twin that repeated or skipped anything would show. The test runs alone, because its guest needs a core.

`examples/m3ua` is an M3UA ASP whose whole state is its commit checkpoint. `tests/m3ua` runs one on each machine against
Debian's osmo-stp, unmodified, on the kernel's SCTP with stock timers. A second ASP in the guest sends 200 messages a
second through the transfer point. The primary loses power together with the ASP at work, returns, and is switched back
to. Each answer carries a serial number from the checkpoint, so a twin that repeated or skipped anything would show.

It passed the first time that it was run. The slowest answer takes 1.0 to 1.3 s, which is the stock peer's first
retransmission timeout, and osmo-stp sees one association and one ASP Active.

**The second run failed,** with an answer after 3.8 s, while the machine's load was about 80. Our first guess was that a
lagging guest had inflated the peer's timeout; but freezing the guest just before the fault added only the time frozen.
Six runs at once on three cores did reproduce it, with up to 6.8 s. The capture of the worst showed the guest sending
35 to 80 of its 200 messages a second *before* any fault, and each being answered in the same second. A wait counts
from when the message was due, so the guest's backlog was being charged to the pair.

The test had osmo-stp log at debug level, to read its changes of state, which made the guest write ten lines for each
message. That is gone, and the guest stays on one core. Rate, timing and limit are as they were. Starved in the same
way, the guest now keeps up until the fault, but still could not always catch up after it (3.1 s at worst). So this test
needs a core for its guest, and runs alone.
