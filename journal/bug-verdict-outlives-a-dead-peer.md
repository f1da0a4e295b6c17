# A pair stayed unprotected for minutes after a peer that its standby had missed was dead

Review: new, found by the check of the promises. Status: partly mended.

**How it showed.** The standby alone missed one peer for 3 s, and that peer then died. The pair said that the standby does not reach the peers, for 229 s. c223497 was protected after 4.6 s.

**Cause.** [A verdict outlasts a silence that both machines share](bug-forgotten-verdicts.md) by 10 s, counted as 40 rounds of probes. A standby whose address is held down probes only in its short trials, which come ever more seldom.

**Fix.** The time between two rounds of shared silence counts too.

**Test.** `Comparison.VerdictOnADeadPeerEnds*`.

**Limit.** The verdict still takes a few trials to wear off. In the same case the pair is now protected after 52 s, and so later than with c223497: `Comparison.KnownBugVerdictOnADeadPeer*`. A power cut of the primary in that state was hitless.

**Cost.** None.
