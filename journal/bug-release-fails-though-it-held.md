# A spool's release failed though it had taken effect

Review: new, found by a tester. Status: mended.

**How it showed.** Two Python twins read a spool, and the owner was paused now and then. Twice in 121 pauses `release_spool()` raised `NotOwner`, and the twin never got those messages either.

**Cause.** A long wait is a row of calls that time out. The release had gone to the machines, and the next call met the deposition.

**Fix.** A call that repeats a release gives that release's outcome, whether or not the instance still owns the mailbox.

**Test.** `Spools.ReleaseThatIsRepeatedAfterADepositionSaysWhetherItHeld`.

**Cost.** A deposed instance that has nothing to release may be told `kOk`, and not `kNotOwner`.

Attacked: twins that were paused over 500 times, some beside a gateway that was killed and paused, lost no batch.
