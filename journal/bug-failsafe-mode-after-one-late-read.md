# One late read cost the pair its takeover

Review: B55. Status: partly mended.

**How it showed.** etcd stood still for half a second, the primary lost power, and every association restarted. That is probably why `drills/etcd` once failed.

**Cause.** The standby entered failsafe mode as soon as one read on each node had taken 250 ms, and in that mode it never takes over.

**Fix.** It enters failsafe mode only when the arbiter has not answered for four times `arbiter.timeout_ms`, which is 1 s.

**Test.** `LateArbiter.DoesNotCostThePairItsTakeover`, at ten phases of the poll.

**Cost.** If the *standby* dies within 2 s of the arbiter, formerly 1.25 s, traffic may wait for either. No threshold serves both orders of failure: an arbiter that is away for over a second, and then the primary, still ends the lineage.

**Still open.** `Pair.KnownBugPrimaryThatDiesDuringALongOutageOfTheArbiterIsTakenOverAfterIt`. No rule of the standby's can mend it. It sees the same whether the primary died at once, or was cut off, went on alone as failsafe mode allows, and
confirmed more; and with the arbiter away the primary has nowhere to say which. Without failsafe mode the standby's death would stop the traffic instead. Associations restart, and the copies are spooled.
