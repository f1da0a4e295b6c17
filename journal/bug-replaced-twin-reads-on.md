# A replaced twin went on getting new batches, unflagged

**Found by** the outside test of the core (core-1).

**How it showed.** When the primary's machine was cut off, the twin on it got 7,700 to 10,200 messages that its successor got too. A pause of 75 ms did it with 4 to 20.

**Cause.** The library doubted its ownership after ten missed pings. But a new primary gives the mailbox away after three, and a primary that is cut off goes on saying that it serves.

**Fix.** Two more things begin a silence, after which deliveries wait for an answer that has passed the gate. The primary says at once that its lease has run out (`Role::lacks_lease`). And the library sees that it has itself been too late to ping the standby.

The outside test of the libraries then found a third (engine-1): a primary that hands over by the link says that it no longer serves, and its own machine's twin got 180 to 240 messages more. That word begins a silence too.

**What failed, or was rejected.** A true lease, renewed by an answer through the gate every 15 ms, would run out before it arrived whenever the gate is slow. To have a successor wait ten pings would add 70 ms to every power cut, and mend only the pause.

**Cost.** After a pause of the library's thread of 20 to 30 ms, a sole owner's deliveries wait for one round trip through the gate. Before, that took 100 ms. They also wait while the primary has no lease, when nothing else moves either.

**Test.** `SilentOwner.GetsNothingAfterAPause*`, `SilentOwner.GetsNothingWhileThePrimary*`. `SilentOwner.IsNotHeldUpByAPauseThatNoTwinCouldUse` paused for 40 ms, which a twin can use, and now pauses for 19.
