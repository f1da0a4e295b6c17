# A spare claimed a side that it would not serve

Review: W23 and E24 of [the ledger](ledger.md). Found by the authors, whose documents admitted it. Status: mended.

**How it showed.** A spare that was restarted with a claim on its way claimed a second side. One whose file for a pair was spoilt claimed its side all the same, and did so again after each failed start.
That pair stayed unprotected, and said so.

**Cause.** A spare noted its side on its disk only after it had won, and read its configuration only then.

**Fix.** Before a claim, it reads that configuration and syncs a note of the claim. If either fails it passes the side over, and logs `side_passed_over`. After a restart it repeats the noted claim, and makes no other, until that record has moved on.

**Tests.** `SpareSearch.ClaimsNoSecondSideAfterARestartWithAClaimOnItsWay`, `SpareSearch.PassesOverASideThatItCouldNotServe` and `test_spare_whose_gateway_cannot_start_claims_no_side`.

**Cost.** One sync before each claim. What fails only as the gateway starts, such as a port that is taken, still costs the pair one `vacant_after_ms`; that spare then keeps to its note, and claims nothing more.

**A second way, mended later.** `hitless reclaim` has the primary name the machine, which could claim another pair's side before it next read that record. Both run on that machine, so a lock in `run_dir` now lets only one be under way.
`reclaim` also leaves a reservation of 30 s, since its hand-back can land after the command has ended. See `test_machine_claims_no_side_while_reclaim_gives_it_its_own`.
