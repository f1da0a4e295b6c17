# A message that killed seconds after its delivery was never set aside

**Found by** the outside test of the clients.

**How it showed.** With `max_deliveries = 3`, 31 crashes in a row set nothing aside. Each came 2.5 s after the delivery, in a handler's thread, or after a slow start with the library of 2.0.0.

**Cause.** An instance that lived for 1 s with a suspect acquitted it, and the count began again.

**Fix.** After six more crashes with an acquitted message in hand, each within 30 s and with nothing consumed, an instance must live twice as long as the median of those lives to acquit one. To allow that at once would hold a sound program's traffic up for up to a minute after two unrelated crashes.

**The first attempt** counted any instance, and took the shortest life. The outside test of that fix killed a sound program eight times, which then got no traffic for 12 to 50 s. And one life of 0.5 s hid the deadly message for good.
So a late kill among messages that are served stays unfound: the gateway sees the same as with those unrelated kills (`KnownBugMessageThatKillsLate*`).

**Cost.** Six more crashes. A crash loop with another cause now sets good messages aside even if its instances live for up to 30 s.

**Still open.** A search by halves took 35 to 42 s among 500 messages a second, and its share waits meanwhile. Each step must outlast a slow kill, or a later message would be blamed. No faster search was tried.

**Tests.** `BesideAStuckPeer.MessageThatKillsSecondsAfter*`, `SoIsOneBehind*` and `KnownBugSearchFor*`.
