# One application kept the role moving

Review: B22. Status: mended.

**How it showed.** One of two applications spoke only to whichever machine was the standby. That made 15 switchovers in 20 s, for everybody.

**Cause.** A primary gave way whenever its standby heard an application that it did not.

**Fix.** While it hears another application, a primary gives way only if something bears that one out: it misses a second, or has lost the management network or the arbiter. Even then it does so at most once a minute. One that hears none still gives way at once.

**Test.** `RogueApplication.*`, `HonestApplication.*`.

**Cost.** An honest application, one of several, that alone loses its way to the primary now waits until the way is mended or the operator runs `hitless switchover`. Its messages are kept, and the pair reports `primary-application`.
That verdict is true, so any application that speaks to only one machine still keeps the pair unprotected.

**Failed attempt.** The limit of once a minute, alone, still let one application force those switchovers.

Attacked: the limit broke. The reason was looked up only after the swap, so an application that spoke to the primary again just before that was never counted: 13 switchovers in 20 s.
The reason is now noted when the primary asks, for peers too. `RogueApplication.IsNotForgivenForComingBackDuringTheSwitchover`.
