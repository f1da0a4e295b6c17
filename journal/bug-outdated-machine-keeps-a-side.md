# A machine that had missed the upgrade took a side, and kept it

**Found by** the outside test that checks its record against the promises (record-5).

**How it showed.** A machine was off during the roll, and came back as an idle spare of 3.0.0. At the next failure it claimed the side and was refused for its version. Its heartbeats kept the side from being offered again, so a good spare stayed idle. `hitless reclaim` on it did the same to a protected pair.

**Cause.** Neither an offer nor a hand-back said what version it needs.

**Fix.** An upgraded pair writes its offer as `vacant_for_format`, with the level, in place of `vacant`. A spare of 3.0.0 sees no offer, and a later one compares the level with its own. `reclaim` passes on the level of the spare that runs there, and the primary refuses one that is too low or missing.

**Not chosen:** to offer the side again while an outdated holder lives. That machine could win the next offer too, and it would still be using the side's addresses.

**Cost.** One more key in the arbiter's record.

**What is left.** An operator who installs 3.0.0 on a machine that holds a side of an upgraded pair still keeps the spares out, until it is stopped. `status` names the reason.

**Tests.** `OfferOfASide.*`, `SpareSearch.LeavesASideThatItIsTooOldForToOthers`, `Pair.UpgradedPrimaryOffersAndHandsBack*`, and `tests/outside/spools/outdated_machine_keeps_a_side.py`.
