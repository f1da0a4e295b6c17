# An arbiter that was reset twice could leave two primaries, or no protection for ever

Review: new, found by the simulator (`timers`, seed 910004614 at ee027ed). Status: partly mended.

**How it showed.** The primary restored the record, missed the answer, and was paused. The standby took over. The store was reset again, and the primary restored that too, and served beside its successor.
Or a first try was held up while a second landed, and landed once the store had been emptied again: the standby, dropped meanwhile, took over by it. Or the two held different records of one sequence number, and never agreed again.

**Cause.** A restoration may land unheard, late, or in a store that comes back, and each such record let the standby take over.

**Fix.** A restoration names no standby, so it gives nobody but its writer a say. The standby is then admitted by an ordinary swap, and output waits for it throughout.

- The standby's agreement counts only if it answers a heartbeat sent after the primary saw this state of the store, and it [binds the standby](bug-former-arbiter-returns.md).
- Before the primary trusts anything else, or tries another store, it *disowns* its tries. It believes them from nobody, and numbers its swaps above them.

**Tests.** `ArbiterResetTwice.*`, `ArbiterThatReturns.*`, `*DisownedRestoration*`, the simulator's class `resets`, `tests/model/resets.pml`, and mutants.

**Cost.** The standby is `catching-up` for a moment after each reset, also in a planned move to another arbiter. A primary that dies just then is not taken over, because the standby cannot tell that from one that has gone on alone
(`*KnownBugPrimaryThatDiesBeforeTheAdmissionIsTakenOver`). Neither node says "protected" meanwhile. With memory alone, a WAL may be begun and dropped.

**What failed.** Rules about each try: that it used up the agreement, and bound the primary to its store. They mended one case each, and could not help a standby that saw only the stale try.
A swap just above a disowned try met the mate's knock on that try (seed 910200240 then), so it now leaves room for one.

Attacked: the earlier rules gave two primaries twice. These were attacked with new seeds of `resets`, `spares`, `failsafe`, `timers` and `medley`, and by reading for collisions with knocks and with a spare's claim. No two primaries were found.
