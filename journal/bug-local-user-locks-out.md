# An application's local user can keep a gateway from starting, and a spare from claiming

**Found by** the outside test of the fleet (fleet-10). Status: mended.

**How it shows.** A user in the gateway's group, as each local application must be, runs `flock` on `run_dir` or on `spare/claims`. A gateway that crashes then cannot start again, and the spare cannot take its side. By the threat model, an application can hold up only its own associations.

**Cause.** `src/host/system/process.cc` and `src/host/spare/claim_lock.cc` lock folders that the group may read, and whoever can open a folder can lock it.

**Fix.** Both are locked through a file `lock` of mode 0600. A command that runs as root gives it to the folder's owner. `state_dir` is still locked as a folder: only its owner can open it, a full disk cannot refuse that lock, and it keeps a gateway of an earlier version out too.

**Cost.** A gateway of this version and one of 3.0.0 that share only their `run_dir` do not see each other's lock.

**Tests.** `test_whoever_can_open_a_run_dir_keeps_neither_a_gateway_from_starting_nor_a_spare_from_claiming`, and `tests/outside/fleet/local_user_locks_out.py`.
