# A spare that once lost a race serves nobody, and says `idle`

**Found by** the outside test of the fleet (fleet-6). Status: open.

**How it shows.** Two spares claim one side. Later that pair is retired, with its etcd user, and the loser restarts. It then claims no other pair's side (watched for 60 s), though it says `idle` and `fleet status` counts it.

**Cause.** The loser's note keeps its claim for good (`src/pair/spare.cc`). After a restart the spare must first learn how that claim ended, and that pair's arbiter no longer answers it.

**Open.** The proposed fix is to clear the note once the claim is settled. It has not been tried.

**Test,** expected to fail: `tests/outside/fleet/lost_claim_blocks_spare.py`.
