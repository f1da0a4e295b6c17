# A link that fell to a tenth ended associations before it cost the standby

Review: new. Found by a tester. Status: no association ends, but the standby [is now kept](sharing-a-slow-link.md), so `choked-link` waits 7 s.

**How it showed.** A link fell from 200 to 20 Mbit/s, a little less than the peers alone offered. The standby was dropped 3.3 s later. By then `carrier` peers had aborted 3 to 36 associations, and messages had waited for 3.2 to 6.5 s. c223497 did no better.

**Cause.** Until back-pressure had lasted 2 s, nothing limited how long the peers' packets lay unread. Those peers repeat a chunk every 120 ms, which lengthened the queue, and they abort after 730 ms.

**Fix.** If the link has slowed down and the log is full, a packet may wait only as long as a commit may, 400 ms. The standby is then dropped (`Lateness::IsTooMuch`).

**Test.** `Pair.SlowedLinkCostsTheStandbyBeforeACarriersPeerAborts`, and the rig's `choked-link`. In six runs it lost no association, and messages waited for 0.7 to 1.3 s.

**Cost.** The standby goes up to 2 s sooner when packets wait that long. So it does if it is slower than the link, or if the link has yet to be measured. A burst that would have passed within those 2 s can thus cost it. Three bursts of 400 MB with a hiccup cost it three times, with the rule and without.

Attacked: on a sound link, bursts from the peers with loss, delay, slow disks or just after a switchover kept the standby, as they did before the rule.
