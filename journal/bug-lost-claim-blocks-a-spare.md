# A spare that once lost a race serves nobody, and says `idle`

**Found by** the outside test of the fleet (fleet-6). Status: mended.

**How it shows.** Two spares claim one side. Later that pair is retired, with its etcd user, and the loser restarts. It then claims no other pair's side (watched for 60 s), though it says `idle` and `fleet status` counts it.

**Cause.** The loser's note keeps its claim for good (`src/pair/spare.cc`). After a restart the spare must first learn how that claim ended, and that pair's arbiter no longer answers it.

**Fix.** The lookout clears the note as soon as the claim can no longer land (`src/host/spare/lookout.cc`). A spare that dies while its claim is open must still hear from that arbiter, or it might win two sides.

**Cost.** One synced write for each lost claim.

**Tests.** `test_claim_that_was_lost_does_not_bind_a_spare_to_that_pairs_arbiter`, and `tests/outside/fleet/lost_claim_blocks_spare.py`.
