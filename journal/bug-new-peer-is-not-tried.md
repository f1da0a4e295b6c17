# A new peer's way to the mate's address went untested for ten minutes

**Found by** reading, when [the trial of the adopted address](adopted-address-is-tried.md) was built.

**How it showed.** One machine's firewall dropped a single peer's packets to its mate's address. If that peer came after the first trial, the pair said "protected" until the next.

**Cause.** A new peer got only a dry run, which tests the way out.

**Fix.** A new peer that relies on adoption calls for a trial, as a new port does, and the pair has the caveat `adoption-untested` until then. Such a peer offers no ASCONF and has no declared `peer_failover_ms`. Any other turns to the survivor's own address in time, which the ordinary probes test.

A trial waits until such peers have stopped coming for 0.2 s, and at most 3 s. Without that, a standby that had just rejoined made its trial for the first few peers, and left the rest for 3.5 s.

A peer that fails a trial needs another, even if it is away for the next. At first its earlier pass still counted when it returned (limits2-3), and a power cut stalled it for 15 s (`MatesAddress.IsTriedAgainFor*`).

| option | why not |
| --- | --- |
| A trial for every new peer, at once | An EVPN fabric takes an address that moves so often for a duplicate. |
| The caveat for every new peer | Sites whose peers do not need adoption would be partly protected for no reason. |

**Cost.** Up to three trials in three minutes, where there was one in ten. From the fourth such peer in that time the pair is partly protected, for under three minutes. Where they never stop coming, it mostly is, unless their timers are declared.

**Tests.** `MatesAddress.WayInFromAPeerThatComesAfterTheTrial*` and `MatesAddress.IsTriedForNewPeersOnlyAsOftenAsAFabricAllows`.
