# A silent peer's association was still up after 30 minutes

Review: B76. Found by an outside review. Status: partly mended.

**How it showed.** In about one seed of 8,000 of the hostile peer.

**Cause.** A lost heartbeat counted against the association only if its path was the best at that moment. The timeouts of an unanswered ASCONF, which do not count, kept changing the best path. With an unconfirmed address only that one path is probed, so most losses went uncounted.

**Fix.** While an ASCONF is unanswered and the best path has failed too, a loss on any path counts, once for each silence.

**Test.** `SilentPeer.IsGivenUpInTimeThoughOurAsconfIsUnanswered`. The hostile peer found it four times in 32,000 seeds before, and not once after.

**Cost.** None known.

**IPv6** stalled when a router changed its MAC unannounced. The router's solicitations come from its link-local address, so the kernel keeps the old MAC as `REACHABLE` for the address that our route names.
The gateway now has the kernel check an IPv6 neighbour that is in use every second, so the stall is at most 2.5 s: `test_ipv6_goes_on_when_a_router_changes_its_mac_unannounced`.
That costs a solicitation a second for each, and a router's advertisement of a reachable time overrides it.

**Still open.** Five old stalls cannot be traced or tested, because their records were not kept.

Attacked: the hostile peers check this again, in a fifth of their games. Seeds 109422, 213306, 305543 and 421487 failed without the fix; with it 120,000 seeds passed, those among them.
