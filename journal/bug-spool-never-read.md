# A spool could never be read
Review: B37. Found by an outside review. Status: mended.

**How it showed.** With a local socket and both addresses, an application got thousands of `Spooled` events and no message. Also, a machine that could not reach the arbiter held up the other's spool for ever.

**Cause.** The library opened one spool on two connections, and each took it from the other. Its wait for a copy that was still to come had no end.

**Fix.** It opens each id once, and waits for 30 s at most.

**Test.** `IsOpenedOnceThoughTwoEndpointsLeadToItsMachine` and `OneThatNeverComesDoesNotHoldUpTheOtherForEver`.

**Cost.** A copy that takes longer than that is read afterwards, flagged `late`, and may have earlier messages of the same streams.

Attacked: a real gateway's spool was read through its socket and two connections at once. It held. The wait of 30 s was only read.
