# A forced drain waits for ever for a leg that is closing at a hung backend

Found by the outside test of the last fixes in 3.1.0: last-5. Status: open.

**How it shows.** A backend hangs while its SCTP answers. A peer closes gracefully, with messages still queued for that backend. `drain --force` then does not end, and those messages are neither delivered nor listed, until the backend reads or dies, or the peer dials again.

**Cause.** A closing leg is left only if its peer waits behind it.

**The attempt that was undone.** [To end every closing leg](bug-redial-aborts-a-slow-leg.md) after 5 s cut a slow but healthy backend's reading short. The rule that is wanted goes by progress. `Readers` knows that only for legs with copies, and asks an idle one only every 8 s.

**Test.** `forced_drain_waits_for_a_hung_close.py`, which is expected to fail.
