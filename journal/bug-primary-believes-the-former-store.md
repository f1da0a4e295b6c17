# A primary that had tried a restoration went on in the former store

Review: new, found by an attack on [the fix for the standby](bug-former-arbiter-returns.md). Status: partly mended.

**How it showed.** The arbiter ran on an empty folder. The primary restored the record there, and was paused before it had the answer. The standby took over. Then the arbiter ran on its own folder again.
The primary woke, cut off from its mate, found the record that it knew, and dropped the standby. Two primaries served one lineage. An earlier try in a third store did the same.

**Cause.** The agreement bound only the standby.

**Fix.** From its try on, the primary too takes any other store for a reset one, and writes there only by a new agreement. That ends with the restored record, when the standby's own process says anything else,
or when nobody can take over. If the standby has restarted and a new reading does not show the try, nobody knows whether it took over, so the lineage ends.

**Tests.** `ArbiterThatReturnsToThePrimary.*`, `*AndGoesAgain*`, `*ThatThePrimaryWouldBelieve`, and the simulator's class `resets`.

**Cost.** If the standby dies after a try of unknown fate, the lineage ends even if the former store returns. No format changed.

**Limits.** A standby of c223497 is not bound, and the primary believes the former store once that standby does.

**Still open.** What binds a node is in its memory. If both processes then die, the former primary resumes its WAL by the former store's record, and what the standby served is undone
(`*AfterBothHaveRestarted`; 3 of 10,000 seeds of `resets`: 910206393, 910207201, 910209614). The runbook demands a new identity for a store that goes back in time, which prevents all of this.

**Tried for that.** A prototype noted the store of each try, dropped the note once the node had a role and was unbound, and held a WAL unsound if the record was found in another store than the note's.
Those three seeds and 300 others passed. But its note was a variable that outlived the simulated process. A real one must be on disk *before* the try is sent, and the host's `arbiter` note is written
in the background, unconfirmed, and is not simulated. That part is not built.

One run beside c223497, with six wipes of the arbiter on a crowded host, stalled for 3.95 s. That was the host: only the three peers that shared one core stalled, and their own sends were up to 2.7 s late. Two reruns stalled for 0.13 s.

Attacked: by tests, and 1,200 random cases of one wipe or move. The fix had ended a lineage if the standby restarted while a try that had landed was unanswered (mended: `*LandedUnheard*`).
