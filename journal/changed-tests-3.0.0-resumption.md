# Tests that changed with resumption by proof alone

| test | it demanded | it demands now | why that is as strict |
| --- | --- | --- | --- |
| `FounderThatHasForgottenToo.KnownBugUsesNoNameTwiceThoughItsClockWasReset`, now `BeginsAnotherLineageThoughItsClockWasReset` | Two founders that draw the same random numbers throughout begin different lineages. No program could pass that. | Two founders that draw the same number, which the test asserts, begin different lineages. | The collision that happens once in a million is still forced. Only the 64 bits of the incarnation differ. |
| `sim.known_bug_admitted_standby_lacks_facts`, now `sim.admits_a_standby_by_the_frontier_of_the_note` | The seed fails. | The seed passes. | It is the same seed. |
