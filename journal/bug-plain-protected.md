# The pair said plain "protected" though it knew better

*`protected` and the exit status now [follow the verdict](verdict-in-every-form.md).*

**Found by** the outside test of the cluster under load, and a review of the documented limits.

**How it showed.** Without adoption, one power cut stalled peers with RFC 9260's timers for 15 s. `hitless status` had listed them as exposed, but `/status`, `/health`, `doctor` and the standby said only "protected". So they did while a way could not be tested.

**Cause.** Exposure was counted outside the core, on the primary, and only when somebody asked. A check with nothing to test counted as a pass.

**Fix.** The verdict has *caveats*, and is `partly-protected` while it has any. The primary counts the exposed associations all the time, and its heartbeats carry the count.

| other option | why not |
| --- | --- |
| Make each a flaw | A pair with one such peer could never be drained or rolled unforced, and 2.0.0 takes a check that it does not know for a flaw. Nor would "unprotected" any longer mean that something can be mended. |
| Turn the JSON's `protected` false | Scripts wait for it after each restart, and would wait for ever. It keeps its documented meaning, beside the new `verdict`. |

The count had a fault of its own, which would now have shown everywhere. It called each association of a peer that takes one address exposed, though adoption covers it, and `drain` refused for that. Such a peer's probes now stand for the missing path.

**The fleet's `health`** still said "protected" for an untested way, and now has `partly-protected`. We also had `status` exit with 5, and took that back: 2.0.0's guide upgrades with `until hitless status`, which then never ended.
We looked at the boolean again. 2.0.0's `fleet roll` waits for it after each restart, and takes a status in which it has another type for no status at all. So neither `false` nor `"partly"` can be rolled to, and it stays beside `verdict`.

**Cost.** The loop looks at 32 associations every 4 ms, and rests for up to 0.7 s after each round. The count is that old.

**What is left.** The stalls themselves, which only the peer's timers or adoption can end.

**Tests.** `Caveats.*`, `BehindAWall.AssociationIsExposedOnly*`, `FailoverMethod.PrivateAddresses*`.
