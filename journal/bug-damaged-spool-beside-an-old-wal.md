# The simulator missed that damage had destroyed a message's last copy

Review: new, found by the simulator. Status: mended.

**How it showed.** `rollback` seed 1200001683 failed at 7d17f81: a SACKed message was never delivered, and the checker found no excuse.

**Cause.** The checker was wrong. The primary's WAL was put back to before the message, and a flipped bit destroyed the block of the standby's spool that had it. Those were its only copies.
The application was told three times: its state was `fresh`, the spool was `damaged`, and the gateway raised `spool_damaged`.
But the spool's summary still had the checkpoint of an unaccepted commit that had consumed the message, and the checker took that for a copy.
It is none once a successor has gone on without that commit, because the library hands out the latest epoch's checkpoint. The checker knew this rule, and left it out of runs with a rollback.

**Fix.** The rule holds in those runs too. It excuses only a message of which *a fault* has left nothing but such a checkpoint, and only to an application that was told. The gateway is unchanged, so there is no cost.

**Test.** The seed passed with this change alone. `Spools.DamageToAnEarlierCopyIsToldThoughTheLatestIsSound` shows the notice without a seed.

Attacked: only read. The excuse needs a fault that took the message itself from that machine, and `CheckDeposed` could not fail in a rollback before either.
