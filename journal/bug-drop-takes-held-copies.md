# Just after a takeover, `mailbox drop --retained` took a pool's held copies

Found by reading, as a lead of the proxy's fixes, and shown by a test of the mailbox.

**How it showed.** A copy that was held for a backend which had not read it was gone after a drop. Had that backend then died, the message would have been in no list.

**Cause.** The holds are not stored. A new primary learns them from the proxy's first request, and until then took every held copy for one of an ended run.

**Fix.** A drop takes nothing until the primary has heard the owner, if that is away or is a proxy. The command already asked again while an owner might have ended. A proxy now always speaks first, also if it has no copies.

**Test.** `Retaining.ADropWaitsUntilTheNewPrimaryKnowsWhichCopiesAreHeld`, `InsideTheGate.ProxyWithoutCopiesHoldsUpNoDropOfThem`.

**Cost.** One request for each pool at a takeover.
