# An arbiter that was reset twice could leave two primaries, or no protection for ever

Review: new, found by the simulator (`timers`, seed 910004614 at ee027ed). Status: partly mended.

**How it showed.** The primary restored the record and missed the answer. The standby saw that record, and the store was reset again. The primary then restored the new store too, under the same sequence number.
Each node held a record that the other did not count as later. They never agreed again, so the pair stayed unprotected. A test then showed worse, with the default timers: if the primary
was paused meanwhile and the standby had taken over, the primary woke, restored the record, dropped the standby and served beside it.

**Cause.** The standby's agreement was its last heartbeat, which could be about the earlier reset. And a restoration's sequence number ignored earlier restorations of unknown fate.

**Fix.** The standby's word counts only if it answers a heartbeat sent after the primary saw this state of the store, and a restoration of unknown fate uses that word up: the next try needs a new reading.
A restoration is numbered above every swap of ours that a former store may have taken.

**Tests.** `ArbiterResetTwice.*`, and the simulator's class `resets`.

**Cost.** A restoration waits for one more exchange of heartbeats, and one that has failed for a read too. No format changed.

**Still open.** A store that is emptied again under the same identity, which the runbook forbids, can still take a first try that was held up while a second landed (`*TakesNoSecondRestoration`).
A standby that was dropped meanwhile, and is cut off, sees just what it would if that try were the only one and the primary dead. Only a primary that never tried twice would avoid it, and one lost request would then leave the pair unprotected.

Attacked: with `resets`, and by tests. A record deleted twice under one identity still gave two primaries (mended), and so did [a former store that came back](bug-former-arbiter-returns.md).
