# A send that waited for room never returned
Review: B36. Found by an outside review. Status: mended.

**How it showed.** A peer stopped reading and then aborted, while others went on. A `Send` that waited for its buffer was still waiting 20 s later.

**Cause.** Only `SendFailed` and `Down` freed the queue. They need credit, and the thread that would give it was the one that waited.

**Fix.** A `Confirmed` of request zero says that the association has ended, and needs no credit. The gateway sends it at the end, for each send that it returns afterwards, and again after a takeover.
The library then answers `kNoAssociation`, and no longer counts that queue against the peer or the application.

**Test.** `WaitingForRoom` in `tests/mailbox/waiting_test.cc`.

**Cost.** One frame for each end. An older library ignores it, and an older gateway does not send it.

Attacked: by reading whether an older gateway can send a `Confirmed` of zero, or an older library mistake one. Neither was found.
With real processes, the gateway was killed before the peer's abort, just after it, and not at all. The send returned each time.
