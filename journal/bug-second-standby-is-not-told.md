# A standby that joined after a WAL had been given up let messages be confirmed that no disk had

Review: new, found by `outage` seed 771001676, and again by 83000809. Status: mended.

**How it showed.** The primary's disk filled, and its standby restarted. When that was admitted again, what had waited was confirmed at once. The death of both machines just then lost 486 of 502 SACKed messages in a test.

**Cause.** Output waited for the standby's [stand-in](bug-disk-given-up.md) only at the first give-up since the WAL had been whole. A later try was also removed, though a lone primary might have relied on it.

**Fix.** A try that a lone primary writes ends the gap, so that to give it up is a first give-up again.

**Tests.** `StandbyThatEndsAStall.*`, the mutant `gap-outlasts-its-standby`, and the seed.

**Cost.** One more revoked try stays for each standby that is lost, until a WAL is whole or their room is needed.

Attacked: the test fails without the fix, and 600 new seeds of `outage` passed.
