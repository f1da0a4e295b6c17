# One peer's false SACK ended every association

The comparison of logs and probation were replaced: [nothing resumes without proof](proof-only.md).

Review: B17, X2. Found by an outside review. Status: mended.

**How it showed.** After a resumption from the WAL, a peer acknowledged a TSN that had never been sent. All associations of all peers were aborted.

**Cause.** The probation believed its first witness.

**Fix.** `Context::Accuse` ends the witness's own association, as one of which messages may be missing both ways, and raises `wal_disputed`. The lineage ends
when a second peer says the same, or if no other peer has an association. A peer is a name of the configuration, or else the address of the handshake.

**Test.** `OnProbationWithAnotherPeer.*`.

**Cost.** An old WAL that only one of several peers can give away no longer ends the lineage, unless an application knows too. That peer's association
still ends with its notice, and the others keep their own probation. The first witness is not remembered through a takeover.

Attacked: by reading, for a silent loss. A forgotten commit whose sends reached only that peer is now undone without `Lost`; the application gets that peer's `Down`, and `WalResumed`. An unnamed peer with two addresses is two witnesses.

Attacked: with real processes, two peers, a restarted application and a WAL that was put back. Where one peer's message or one send was forgotten, that association alone ended, with both flags set, after `WalResumed`. Where both peers' were, the lineage ended. No loss went untold.
