# A standby that was restarted as a single gateway resumed its stand-in

Review: new, found by attacking the stand-in. Status: mended.

**How it showed.** A standby died while it [stood in](bug-disk-given-up.md), and its primary went on. Restarted as a single gateway, it resumed a state that lacked SACKed messages.

**Cause.** Only the arbiter's record kept a stand-in from being resumed, and a single gateway takes its WAL's word for the record.

**Fix.** A stand-in's id begins with 32 ones, and a single gateway spools such a WAL.

**Test.** `WalBesideItsStandby.*ASingleGatewaySpoolsAndDoesNotResume`, and a mutant.

**Cost.** One in 2^32 of a single gateway's own WALs has such an id, and is spooled too. A former primary's WAL is [still taken at its word](bug-single-gateway-resumes-a-former-primary.md).

Attacked: 200 new seeds of `single` passed. The former primary's case is real, and has its test.
