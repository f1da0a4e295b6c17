# One application kept the role moving

Review: B22. Status: partly mended.

**How it showed.** One of two applications spoke only to whichever machine was the standby. That made 15 switchovers in 20 s, for everybody.

**Cause.** A primary gave way whenever its standby heard an application that it did not.

**Fix.** While it hears another application, a machine does that at most once a minute. One that hears none still gives way at once.

**Test.** `RogueApplication.*`.

**Cost.** An honest application, one of several, that loses the same machine twice within a minute waits for the rest of that minute. Its messages are kept.

**Still open.** It can still force those switchovers, and keep the pair unprotected, because a real cut looks the same: `RogueApplication.KnownBugForcesNoSwitchover`.

Attacked: it broke. The reason was looked up only after the swap, so an application that spoke to the primary again just before that was never counted: 13 switchovers in 20 s.
The reason is now noted when the primary asks, for peers too. `RogueApplication.IsNotForgivenForComingBackDuringTheSwitchover`.
That mend was attacked by reading only, and nothing was found.
