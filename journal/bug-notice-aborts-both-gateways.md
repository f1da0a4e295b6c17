# A peer's address came back in a burst, and both gateways aborted

Found by the simulator (`--class multiple --shards --seed 770084269` at c1eee994, one seed in 120,000), and then on real processes by the outside tests of the core and of the record.

**How it showed.** Multihomed peers lost one address for 27 s, under bursts below the rated load. When it returned, the primary died on `charged_ahead_ == 0`, and then its successor did. If they stayed down for 10 s, all 2,000 associations ended.

**Cause.** Two places charged a message against the receive memory. The mailbox did so for all that it was given. A forked shard must do so earlier, before its next SACK, so it left an advance on which the mailbox's charge then drew.
The mailbox charges notices too. A `PathChanged` ahead of a message drew on the advance, which then wrapped.

**Fix.** The associations' store charges each message that it delivers, forked or not, and the mailbox charges only what it gets from elsewhere. The advance and its assertion are gone.

**Not taken.** To set the advance for each message alone also mends this case. It keeps two places that must agree on every size, and an assertion between them that ends both machines.

**Tests.** `ReceiveMemory.ForkedShardCharges*` applies messages, path changes and a confirmation in all 60 orders. It aborted as the gateways did before the fix.

**Cost.** None in work: a message that no forked shard carries is spared one search for its association.
