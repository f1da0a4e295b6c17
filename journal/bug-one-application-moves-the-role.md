# One application kept the role moving

Review: B22. Found by an outside review. Status: mended.

**How it showed.** One of two applications spoke only to whichever machine was the standby. That made 15 switchovers in 20 s, for everybody.

**Cause.** A primary gave way whenever its standby heard an application that it did not.

**Fix.** While it hears another application, a machine does that at most once a minute, and never if the standby would miss one. For the same application the pause doubles each time, up to ten minutes (`Following`). That is forgotten if it stays quiet for twice its pause. One that hears none still gives way at once.

**Test.** `RogueApplication.*`, `HonestApplication.*`, `Following.*`.

**Cost.** An honest application, one of several, whose ways to the two machines fail in turn, waits out the pause from its third fault on. Its messages are kept.

**Failed attempt.** For a while one application's word moved no role. An honest one that alone lost the primary then went unserved until an operator came. One fault must not cost that, so it was undone.

**Still open.** It can still force those hitless switchovers (every two minutes if it is patient, and two that take turns every minute), and keep the pair unprotected: `RogueApplication.KnownBugForcesNoSwitchover`. That test and `HonestApplication.*` give the pair the same input, so no rule for the role passes both.
*Left to try:* a standby that relays an application's connection to the primary would serve both. It has not been built.

Attacked: twice, and it broke both times. An application that spoke to the primary again just before the swap was never counted, so the reason is now noted when the primary asks. Then the failed attempt above was undone. The doubling broke too: an honest application that had once been followed shared a rogue's ten minutes from then on. Only those followed last now wait longer. `HonestApplication.*` fails with the failed attempt put back.

**How it ended.** The pause now doubles without a cap and is never forgiven ([one verdict](one-verdict.md)). The first switchover is a limit, since an honest application gives the same input.
