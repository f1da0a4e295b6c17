# Under `hitless exec`, a twin that had missed the end of its lineage stayed the owner

Review: new. Found by a tester. Status: mended.

**How it showed.** A twin was cut off, the other took over, and the pair lost its state. When the first came back, both said `hitless_exec_owner 1`, and under `--cold-standby` both programs ran.

**Cause.** The sidecar only logged `Lost`, and counted on the `Resumed` that follows. If a twin owns the next lineage, neither that nor `Deposed` comes.

**Fix.** A sidecar that has had no `Resumed` 3 s after `Lost` gives up its place, and waits for its turn. It does not do so at once, since that would stop a sole program under `--cold-standby` at every loss of state.

**Test.** `test_a_cold_twin_that_has_missed_the_loss_of_the_state_stops_its_program`.

**Cost.** Both programs run for those 3 s, the first with no associations. A sole program under `--cold-standby` is stopped if its `Resumed` takes longer.

Attacked: a sole program, cold or not, went on serving after both gateways were killed and had lost their state.
