# A key file with no secret was accepted

Found by the outside test of the guards. Status: mended.

**How it showed.** An application's key file had only `pair north-site-01`. `check` said "Good", and a client that knew only the pair's name became the owner.

**Cause.** `Key::Read` counted that public line towards the 16 bytes.

**Fix.** It counts only what follows. Every key that the gateway, the arbiter or a command reads passes there.

**Tests.** `ThePairsNameIsNoPartOfAKeysSecret`.

**Cost.** A gateway with such a key no longer starts.
