# A planned restart of the guide's osmo-stp aborted its ASPs

Found by the outside test of `hitless exec`. One of eight ASPs had once reconnected; a restart aborted all eight, and lost 179 messages.

**Cause.** With Debian's configuration, osmo-stp gives each registration the lowest free routing context. A successor was replayed the registrations in another order, and so numbered them otherwise. The replay rightly failed, since the peers go on using the old numbers. Our own tests had named the contexts.

**Fix.** A replayed registration names the context that the peer was given. For a request with one key that is known from the step, also in a checkpoint of 2.0.0. For several keys, the checkpoint now says which context is whose.
RFC 4666 lets a program take a named context for a change of a key, and refuse it. It is then asked once more as the peer did. The status "already registered" counts as a grant.

**A first attempt** left out of the replay each key that had no grant. That would have dropped the keys of a program that answers one request in several responses.

**What is left.** A program that both refuses named contexts and numbers them otherwise still fails its replay. So may the first successor of 2.0.0, for a request with several keys.

**Tests.** `Succession.RegistrationIsReplayedWith*`, `*EachOfSeveralKeys*` and `*ProgramThatRefusesANamedContext*`.

**Cost.** Eight bytes in a checkpoint, with [the Origin-State-Id](bug-exec-diameter-neighbours.md), and eight for each key of a request with several. They count against the exchange's 8 KiB.
