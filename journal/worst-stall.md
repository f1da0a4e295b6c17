# The worst stall, and the 200 ms that became 400

**What sets it.** With plain multihoming the gateway takes over in about 40 ms, and outbound messages wait little more.
Inbound ones wait for the peer. A `tuned` peer goes on sending new DATA to the dead address until its third timeout
there: 100 + 200 + 400 ms. Between timeouts that path's window is one packet, so a busy association's backlog waits the
whole 700 ms. The peers' notes measure 0.70 s against an ideal gateway. We looked for a conformant way to bring the third
timeout forward or to hold new DATA off the path, and found none: fast retransmission stays on the same path, and a closed
window only delays the timeouts. Below 700 ms lie adoption and shadowing ([docs/steering.md](../docs/steering.md)).

**The problem.** One run of `card-failure` showed 905 ms, against a limit of 1,000. Thirty short runs (rated load, churn,
power-off 3 s after set-up, 8-core machines, new seeds) gave 676 to 1,101 ms, 21 of them above 800. The worst message was
always on a *quiet* association, whose peer let a whole timeout pass without resending it.

**Wrong guess.** usrsctp resends only chunks older than its round-trip estimate, and that includes the handshake. So we
blamed the avalanche of 2,000 handshakes at set-up. The capture said that those were answered in 5 to 20 ms.

**Cause.** Every one of those associations that we traced had just been closed and reopened by churn. The peer sends
SHUTDOWN COMPLETE and INIT back to back. Handshakes had been given their own socket a little earlier, to survive an
avalanche of 50,000, and the INIT now overtook. RFC 9260, 9.2 says to discard it. The peer repeated it after 200 ms, timed
the handshake from the *first* one, and so believed in a 600 ms round trip for the next few seconds.

**Options.** Draining the other socket first only narrows the race, and does nothing for a network that reorders.
Answering the INIT at once departs from the RFC. We keep the INIT, and answer it when the SHUTDOWN COMPLETE comes
(`sctp/early_inits.h`).

**Result.** The same thirty runs: 679 to 730 ms on four machines, and 734 to 818 ms on a fifth that was slow at the time
(its handshakes took up to 60 ms).

**The lesson** is general: any slow answer poisons the peer's estimate for a path, and is paid for at the next failure.
