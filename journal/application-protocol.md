# Exactly once between the gateway and its application

**Decision.** Each application has one numbered queue at the gateway, and one owner at a time. The library stays connected to both machines,
and refuses a send itself when its queue is full. Both directions are numbered, so after a takeover either end repeats itself and the other
skips what it has had.

What this entry says of salvage was replaced by [the spool](spool.md), and an application can now [commit each association by
itself](commit-per-association.md).

The protocol itself is in [docs/application-protocol.md](../docs/internals/application-protocol.md). These are the choices behind
it. Except where a test or a figure is named, the alternatives were reasoned about and not built.

## One queue for each application, not for each association

A commit must say what was consumed, atomically, and a successor must be told where to go on. With one numbered queue
that is one integer; with a queue for each association it is thousands, in every commit. Notices share the queue, which
is all that it takes to deliver them exactly once and in their place.

The price is that an application cannot stop reading one association and go on with the others. An entry is 32 bytes,
because a notice is kept out of line.

## Back-pressure is in the library

If the gateway stopped reading the connection when one association's queue was full, that peer would stall all the
others. If it refused the send afterwards, later sends on the stream would already be on their way, and would overtake.
The library has to keep every unconfirmed send anyway, for the notices after a total loss, so it knows each queue's
length and refuses at once. The gateway checks looser limits, against a client that does not.

A new instance of the application has no copy of its predecessor's sends, so it inherits only each queue's size. After a
total loss it cannot list them, and `Down` says so with `sends_may_be_missing`. Fetching them at each change of owner could
mean gigabytes before the first message.

## Following the primary costs one round trip

Connecting after a takeover would add a timeout to notice it and a TLS handshake, to the figure that matters most. So
the library stays connected to both nodes, the new primary announces itself, and the library writes its `Attach` and its
open requests without waiting for an answer.

The first sketch had the gateway answer each ping. But a gateway that is behind with its log stops reading, and would
have looked dead. It now repeats its role every 50 ms, unasked.

## A twin's takeover needs no arbiter

The owner is a replicated fact in the mailbox, and the gateway carries out only the owner's requests. So a wrong guess
that the owner is dead costs its uncommitted work and nothing else, and the timeouts can be short: 30 ms of silence
after a takeover, most of which has passed by then. One trap was the gateway's own pause, after which everyone has been
silent; silence now counts only if the candidate was heard twice during it (`GatewaysOwnPauseDeposesNobody`).

Another was an owner that is deposed and then wins the mailbox back before the application has read `Deposed`. Its next
commit, computed from stale state, would have been carried out. The library therefore refuses requests from the
deposition until the application has *taken* the next `Resumed`.

## Lost state is the hard part

Deliveries and requests are numbered, and a number means something only within one history. A gateway that comes back with an old
store has forgotten part of that history, and may use the same numbers again. That caused three problems.

- **"Never sent" can be a lie.** An old store has forgotten requests that it carried out. If the library repeated them,
  a retired node would return them as never sent. So a salvaged store carries out no request, and the library reports
  its own as outcome unknown.
- **The same number, another delivery.** A salvaged store closes its associations, and the notices of that take numbers
  that the application may have seen as messages. The store says where its genuine deliveries end, and the library rewinds to there.
- **A deposed primary's tail.** We first took everything before that point to be true history. It is not: a primary that
  was paused holds deliveries that it never replicated, and its successor may have delivered the same messages under
  other numbers. `DeposedPrimarysUnreplicatedTailIsNotDeliveredAgain` has the case.

Our unit tests passed, and the simulator then found more, all with several failures at once: for one, both nodes coming
back, each with a notice of its own for the same association. Where the library cannot know whether an earlier instance
had an event, it flags the event rather than drop it.

## The fuzzer that found nothing

The first fuzz target fed made-up frames to each end separately, and ran clean. Its coverage then showed that, in about
ten minutes, it had never got the library through the handshake to a single delivery. It now starts from a real library
attached to a real gateway, and forges frames in both directions; within a minute it had reached every function of the
ledger and the session that handles a frame. Its one crash so far was a bug in the test rig, which closed associations behind
the engine's back. With that mended it ran ten minutes clean under ASan and UBSan (116,000 scripts).
