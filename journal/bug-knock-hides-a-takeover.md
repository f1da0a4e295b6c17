# A knock in an older arbiter kept the pair apart for good

Found by the simulator (`--class put-back`, 3 of the first 3,000 seeds). Status: mended.

**How it showed.** The standby took over and was paused. The arbiter went back to before that, and the former primary restarted. The successor woke and served, but its mate never followed it.

**Cause.** The restarted node knocked, which gave the old record the sequence number of the forgotten takeover. Neither node then took the other's record for later.

**Fix.** Records are ranked by their editions, which a knock does not change, and then by their epochs.

**Test.** `Pair.KnockInAnOlderArbiterDoesNotHideTheTakeoverThatItForgot`.
