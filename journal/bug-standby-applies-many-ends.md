# A standby applies many costly ends in one turn

**Found by** the simulator, once it gathered syncs as the product does. Status: open.

**How it shows.** Forty associations with 3,000 queued sends each end at once, while the standby fills its WAL. A turn of the standby then takes 10 to 26 ms, where the budget is 10 and the lease 20. That happened in 3 of 11 seeds with the shipped gathering, and in none of 10 without. It has not been shown on the real programs, where [such turns took 15 to 33 ms](bug-aborts-stop-the-loop.md).

**Cause.** `sctp::WorkPace` spreads the ends over the primary's turns. But a standby applies all that has reached it in one turn, and an end is a small fact. So whatever bunches the log undoes the pace: a gathered batch, a lost packet, or a long turn of the standby itself.

**What failed.** We let the primary seal its batch as soon as the ends in it were worth a millisecond. One of the three seeds then passed, and two still failed with 13 ms. So gathering only makes it likelier, and that change was not kept.

**What is left to try.** The standby must stop between batches when its turn is spent, and leave the rest of the link's bytes for the next.

**Test.** `sim.known_bug_standby_applies_many_ends` holds up the log for 25 ms. `sim.keeps_turns_short_when_peers-restart` and `_application-aborts` play what they always did, without gathering.
