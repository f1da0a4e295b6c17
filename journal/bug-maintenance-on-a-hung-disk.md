# `maintenance on` with a hung disk blocks the local commands

**Found by** the outside test of the disks (disks-8). Status: open.

**How it shows.** The primary's disk hangs, and the operator runs `maintenance on` there twice, since it gives no answer. `status` and `switchover` on that machine then say "no gateway answers". Traffic and the mate's commands go on.

**Cause.** Each try holds a thread of the local socket while it waits for the disk (`src/host/daemon/routes.cc`).

**Open.** The proposed fix is to wait for the disk outside those threads. It has not been tried.

**Test,** expected to fail: `tests/outside/disks/maintenance_on_a_hung_disk.py`.
