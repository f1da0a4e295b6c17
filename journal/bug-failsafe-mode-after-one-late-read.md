# One late read cost the pair its takeover

Review: B55. Found by an outside review. Status: partly mended.

**How it showed.** etcd stood still for half a second, the primary lost power, and every association restarted. That is probably why `drills/etcd` once failed.

**Cause.** The standby entered failsafe mode as soon as one read on each node had taken 250 ms, and in that mode it never takes over.

**Fix.** It enters failsafe mode only when the arbiter has not answered for four times `arbiter.timeout_ms`, which is 1 s.
And a primary's death notice names the standby that its output waits for; the primary rewrites the notice before it goes on alone. A standby that is named there leaves failsafe mode, and takes over when the arbiter is back.

**Tests.** `LateArbiter.DoesNotCostThePairItsTakeover`, at ten phases of the poll; `DeathInFailsafeMode.*`; and `test_primary_that_is_killed_while_the_arbiter_is_away_*` with real processes.

**Cost.** If the *standby* dies within 2 s of the arbiter, formerly 1.25 s, traffic may wait for either. The notice has a new field, which c223497 ignores and does not send.

**Still open.** A primary whose *machine* fails sends no notice: `Pair.KnownBugPrimaryThatDiesDuringALongOutageOfTheArbiterIsTakenOverAfterIt`. If it comes back with its WAL before the cold start, it resumes. Otherwise associations restart, and the copies are spooled.
The standby sees the same whether the primary lost power at once, or was cut off at that moment, went on alone, confirmed more, and lost power then. A link that was heard to the end is in both histories, and with the arbiter away the primary has nowhere else to say which.
Without failsafe mode the standby's death would stop the traffic instead.

Attacked: held. The model has the death notice (`NOTICES=1`), and so has the simulator's class `failsafe`. Both fail if the notice is not renewed. With real processes, a primary that had gone on alone was not taken over.
