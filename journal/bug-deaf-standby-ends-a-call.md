# A deaf standby that takes over can end an association

Found by a sweep of fresh seeds: `hitless-sim --class cuts --seed 2704354927`. Status: mended. It was never shown on the real programs.

**How it showed.** The standby loses the peers, the management network and the inbound link at 139 ms. It takes over at 429 ms and keeps the role until the only peer gives up.

**Cause.** Each node asks the peers before it acts against its mate, and one that no peer answers waits a little. Just after a first handshake the primary's probes would not count against it, so it sent none, not even then.
Both nodes so lacked the peers and waited equally long, and the standby had begun to wait first. Seed 2703302763 has the same history, and ends in a stall.

**Fix.** A node that calls witnesses probes whenever it may send. Silence still counts against it only where it did before.

**A wrong guess.** We first took it for a race of the two waits, and had a standby that no peer answers wait 1.5 s. That passed both seeds too. But after a power cut of the primary, one lost probe would then have ended every call of a carrier peer.

**Tests.** `sim.drops_a_deaf_standby_*`.
