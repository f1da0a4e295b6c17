# "Protected" while the arbiter took no writes

Review: B52. Found by an outside review. Status: mended.

**How it showed.** With etcd over its quota, both nodes said "protected". Nobody took over from a dead primary, and output waited for ever for a dead standby.

**Cause.** A protected pair only read the record, and any answer counted as a working arbiter.

**Fix.** A node that has not written for two polls follows its next read with a *trial*: a swap that expects a revision which cannot exist. etcd checks quota and permissions for the branch that is not taken, and commits the request to its log.
The embedded arbiter writes a row. After two failed trials the arbiter counts as lost, so the pair is unprotected, the alert fires, and failsafe mode lets the primary outlive its standby.

**Test.** `ArbiterThatTakesNoWrites.*`, and `tests/operations/test_latent_faults.py` with both real arbiters.

**Cost.** Each node makes one more request every 3 s, which the arbiter syncs: up to 200 a second for 300 pairs. A trial makes no revision, so it does not fill etcd. An embedded arbiter of an earlier version passes every trial.

Attacked: a standby that asked [another arbiter than its primary](bug-two-arbiters.md) passed its trials there. Mended.
