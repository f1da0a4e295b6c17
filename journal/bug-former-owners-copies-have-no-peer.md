# The parked copies of a former owner name no peer

**Open. Found by** the outside test of the last fixes (last-6).

**How it shows.** Ten sends of a program under `hitless exec` are unconfirmed, and the operator hands the application over. After a blackout one machine is late, and meanwhile the former owner is stopped. Its copies are listed without their peer, so `mailbox feed --all` cannot deliver them. With `wal.always = false` no spool has them either.

**Cause.** `LastCopies::AssociationsOf` looks only among the ownerships that ended with a loss, and a deposed instance has none.

**Fix.** None has been tried.

**Test.** `tests/outside/copies/former_owners_copies_have_no_peer.py memory`, an expected failure.
