# A removed pool kept its peers, or its table

Found by the outside test of the connectors in 3.1.0: connect-8 and connect-9.

**How it showed.** If a pool left the files by restarts, its associations stayed up for good, and their messages went nowhere. If it left by a reload, `status` said LEFT OPEN for good, and an application that took its name was given its checkpoint.

**Cause.** A gateway wound up only the pools of its own former file. And a proxy that was wound up never deleted its entries.

**Fix.** A gateway goes by what the pair has stored: a mailbox whose checkpoint and table are a pool's, and that the file does not name, gets a proxy without backends. Once nothing more can come, that deletes its entries and its checkpoint. The gateway ends it only then.

At first any machine did so. The outside test of this fix then had a standby take over between the two reloads that add a pool, and close its peers (succession-2). So only a primary does it, and only while its mate is in sync and has the same pools.

An application's checkpoint can pass for a pool's by chance, and to clear it would destroy it. So the table must have a pool's entry too, whose key is repeated in its value.

**Test.** `InsideTheGate.PoolThatHasLeftTheFile*`, `test_a_pool_that_leaves_the_files_by_restarts_*`, and the scripts `removed_pool_*.py`.

**A changed verdict.** The script also wanted `Resumed` to say `fresh` to the next application of that name. That flag means that the gateway knows of no request under the name, which is not so. The script now wants an empty checkpoint and table.

**Cost.** A pool that returns after that has forgotten the source ports of its peers. Most get the same ones again.
