# An application's local user can keep a gateway from starting, and a spare from claiming

**Found by** the outside test of the fleet (fleet-10). Status: open.

**How it shows.** A user in the gateway's group, as each local application must be, runs `flock` on `run_dir` or on `spare/claims`. A gateway that crashes then cannot start again, and the spare cannot take its side. By the threat model, an application can hold up only its own associations.

**Cause.** `src/host/system/process.cc` and `src/host/spare/claim_lock.cc` lock folders that the group may read, and whoever can open a folder can lock it.

**Open.** The proposed fix is to lock files of mode 0600. It has not been tried.

**Test,** expected to fail: `tests/outside/fleet/local_user_locks_out.py`.
