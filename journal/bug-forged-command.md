# A command could be forged, repeated, or moved to the other machine

Review: B19. Found by an outside review. Status: mended.

**How it showed.** An impostor on the mate's admin port gave `hitless doctor` a challenge that held a path and a body, and so had `/block` signed. Another answered 401 after passing
a `switchover` on, and had it carried out three times, on both machines.

**Cause.** The client signed any text as a challenge, and signed again after a refusal. Nothing named the gateway.

**Fix.** The challenge names the pair and the node, and the client checks both. It signs once, with a random number of its own, and the gateway remembers the signatures that it has taken.
So commands that cross no longer use up each other's challenge. The gateway refuses a body with a newline, which protects it from a tricked client of 1.0.0 too.

A client still signs a bare challenge of 32 digits, for a gateway of 1.0.0. That is no downgrade: no later gateway takes a signature of one.

**Test.** `ImpostorTest.*`, `ChallengerTest.*`.

**Cost.** Two commands that reach a gateway of 1.0.0 at the same moment are no longer tried again, so one is refused. The `hitless` command of 1.0.0 can still be made to repeat itself until it is upgraded.

Attacked: both reproducers were run again, and the admin port was stormed with malformed signatures. It held.
