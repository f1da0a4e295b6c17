# A standby applies many costly ends in one turn

**Found by** the simulator, once it gathered syncs as the product does.

**How it shows.** Forty associations with 3,000 queued sends each end at once, while the standby fills its WAL. A turn of the standby then takes 10 to 26 ms, where the budget is 10 and the lease 20. That happened in 3 of 11 seeds with the shipped gathering, and in none of 10 without. It has not been shown on the real programs, where [such turns took 15 to 33 ms](bug-aborts-stop-the-loop.md).

**Cause.** `sctp::WorkPace` spreads the ends over the primary's turns. But a standby applies all that has reached it in one turn, and an end is a small fact. So whatever bunches the log undoes the pace: a gathered batch, a lost packet, or a long turn of the standby itself.

**What failed.** We let the primary seal its batch as soon as the ends in it were worth a millisecond. One of the three seeds then passed, and two still failed with 13 ms. So gathering only makes it likelier, and that change was not kept.

**Fix.** What made an end costly was the send queue that it restated to the standby's WAL. [It no longer does](bug-end-restates-its-queue.md).

**What is left.** A standby still applies all that has reached it, and held chunks are still restated as they are assembled. No seed shows a long turn from that. If one does, the standby must stop between batches when its turn is spent.

**Test.** `sim.keeps_turns_short_when_ends_come_late` holds up the log for 25 ms. `sim.keeps_turns_short_when_peers-restart` and `_application-aborts` now gather syncs too.
