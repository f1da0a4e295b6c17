# With `wal.always`, failsafe mode did not work

Review: B6. Found by an outside review. Status: mended.

**How it showed.** The arbiter was down, the standby had logged `failsafe`, and then it died. All traffic stopped, and the peers aborted.

**Cause.** A primary with a WAL renews the record at every poll, so the first request to fail was a swap that names the standby. It might still land, and a new
record ended failsafe mode. So the primary rightly went on waiting.

**Fix.** Failsafe mode covers the next edition of the record too, and the standby says so in its heartbeats. The primary then disregards an unsettled swap
that would make that edition, if it names the same standby and the same WAL. Any other swap still counts.

**Tests.** `LostRenewal.*` in `tests/pair/membership_test.cc`; `model.safe_through_renewals` and `model.catches_a_renewal_that_ends_failsafe_mode`.

**Cost.** When the arbiter is back, it takes two swaps to end the mode, where it took one. A standby of c223497 makes only the old promise, so the bug stays until it is upgraded.

**Rejected.** Not renewing beside a standby would let a WAL of any age pass for the current one. Renewing only after a successful read makes the window small, and does not close it.
The first version of the model failed: it let the next edition name another standby, which the gateway cannot do in one swap.

Attacked: the simulator ran with `wal.always` in every seed and with many more losses of the arbiter, and found nothing.
