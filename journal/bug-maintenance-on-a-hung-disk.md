# `maintenance on` with a hung disk blocks the local commands

**Found by** the outside test of the disks (disks-8). Status: mended.

**How it shows.** The primary's disk hangs, and the operator runs `maintenance on` there twice, since it gives no answer. `status` and `switchover` on that machine then say "no gateway answers". Traffic and the mate's commands go on.

**Cause.** Each try holds a thread of the local socket while it waits for the disk (`src/host/daemon/routes.cc`).

**Fix.** The write has a thread of its own. The command waits 5 s for it, and then says that the change will take effect when the disk answers. Further tries are refused at once until then.

The thread of the notes was the obvious place. But it repeats a failed note for ever, so on a full disk `maintenance off` would have waited behind that.

**Cost.** None.

**Tests.** `test_maintenance_on_a_hung_disk_holds_up_no_other_command`, and `tests/outside/disks/maintenance_on_a_hung_disk.py`.
