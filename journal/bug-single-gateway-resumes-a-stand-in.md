# A standby that was restarted as a single gateway resumed its stand-in

Review: new, found by attacking the stand-in. Status: mended.

**How it showed.** A standby died while it [stood in](bug-disk-given-up.md), and its primary went on. Restarted as a single gateway, it resumed a state that lacked SACKed messages.

**Cause.** Only the arbiter's record kept a stand-in from being resumed, and a single gateway takes its WAL's word for the record.

**Fix.** A single gateway spools [any WAL that a pair wrote](bug-single-gateway-resumes-a-former-primary.md). At first only a stand-in was marked, by its id.

**Test.** `WalBesideItsStandby.*ASingleGatewaySpoolsAndDoesNotResume`, and a mutant.

**Cost.** None of its own.

Attacked: 200 new seeds of `single` passed. The former primary's case is real, and has its test.
