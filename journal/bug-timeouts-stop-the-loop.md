# Associations that timed out together stopped the loop

Found by [the simulator's budget for a turn](turns-have-a-price.md). It was not tried on the real programs without the fix.

**How it showed.** Forty associations each held 1,500 messages behind a hole, and their peers vanished. They timed out in one turn, which was priced at 24 ms. 2,000 with full windows would take seconds.

**Cause.** An end delivers what waited behind its holes. A shard stopped flushing after 8,192 returned sends, and did not count those messages. That limit was also for each shard and each turn, so a standby that had to restate the queues got them as fast as the primary turned.

**Fix.** That limit is gone. Timeouts keep to the `WorkPace` of the application's aborts, which `AssociationTable` now has. An association that waits for it sends nothing, and lives on if its peer answers meanwhile.

**Cost.** The `Down` of the last of 2,000 full associations comes up to 13 s after the first. Empty ones end at 50,000 a second.

**Test.** `sim.keeps_turns_short_when_peers-vanish`.
