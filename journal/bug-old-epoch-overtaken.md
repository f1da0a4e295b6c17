# After a switchover, the new epoch's packets overtook the old one's

Review: new, found by `make promises`. Status: open.

**How it showed.** Once, in `workers` seed 3102 at fb73ec4: DATA of the old epoch left up to 0.22 s after the new epoch's first output. It had passed the gate, the successor sent the
same bytes under the same TSNs, and every message came once. But the rig and the [judge](../docs/judge.md#the-rules) both count it as stale output.

**Cause, as far as the capture shows.** The standby had been handed those packets to send from its address, and its sending was 0.3 s behind. Meanwhile it became primary, and
what it sent through its mate overtook them. [A starved packet thread](bug-starved-packet-thread.md) does that: it showed the same finding twice more. That is mended, but nothing yet forbids the overtaking.

**A fix to try.** Drop what waits to be forwarded when the epoch changes. None has been tried.

**Test.** `test_promises_are_kept[workers-3102]`, which is not run: nothing shows it at will.
