# An arbiter that was reset twice could leave two primaries, or no protection for ever

Review: new, found by the simulator (`timers`, seed 910004614 at ee027ed). Status: mended.

**How it showed.** The primary restored the record and missed the answer. The standby saw that record, and the store was reset again. The primary then restored the new store too, under the same sequence number.
Each node held a record that the other did not count as later. They never agreed again, so the pair stayed unprotected. A test then showed worse, with the default timers: if the primary
was paused meanwhile and the standby had taken over, the primary woke, restored the record, dropped the standby and served beside it.

**Cause.** The standby's agreement was its last heartbeat, which could be about the earlier reset. And a restoration's sequence number ignored earlier restorations of unknown fate.

**Fix.** The standby's word counts only if it answers a heartbeat sent after the primary saw this state of the store. A restoration is numbered above every swap of ours that a former store may have taken.

**Tests.** `ArbiterResetTwice.*`, one for each half.

**Cost.** A restoration waits for one more exchange of heartbeats. No format changed.

**Limits.** A store that goes back twice to the same state under the same identity, which the runbook forbids, looks like one reset. The simulator seldom reaches this bug: with the fix
taken out, 4,000 seeds with many resets aimed at the moments after a swap all passed. So only the two tests guard it.
