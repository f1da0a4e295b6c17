# A former owner under `hitless exec` dropped its last copies

Found by the outside test of the last fixes (last-1). Status: mended.

**How it showed.** A program with ten unconfirmed sends was handed over to its twin, and waited. Then the pair lost its state. The sends reached no peer, list, file or spool.

**Cause.** The library gave them back, but the sidecar set a late notice aside only if it had seen `Lost`. A twin that waits gets no `Lost`.

**Fix.** While it is not the owner, it also sets aside each notice of a former association that is flagged `maybe_seen`. The library flags its last copies so. It does not flag the unaccepted sends that follow `Deposed`, whose causes the new owner gets again, and those are still not listed.

**Cost.** None on a message's path. As with any `unsent` item, the peer may have had the send.

**Test.** `tests/outside/copies/former_exec_drops_its_earlier_sends.py`, which `make slow-tests` runs. `make test` has no case for it.
