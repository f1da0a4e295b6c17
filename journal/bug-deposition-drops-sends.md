# A deposition dropped sends without a notice
Review: B30. Found by an outside review. Status: mended.

**How it showed.** While a second worker came and went, 2% of the first one's sends neither arrived nor failed, and a later `Accepted` covered them. After a WAL was put back, the only instance was deposed, with the same loss.

**Cause.** `Core::StepDown` threw away the backlog, and the record of accepted sends, which then had no notice if the lineage ended. It also denied every earlier ticket, accepted or not. A gateway could not tell an owner that its WAL had forgotten from one that had been replaced.

**Fix.** Every open send follows `Deposed` as `SendFailed`, those of commits too. `Deposed` names the last request that was carried out, so the rest are *never sent*, unless an earlier connection may have had them.
The library remembers which tickets were dropped. `Accepted` never names one, and their notices come before any later `Accepted`.
Accepted sends pass to `EarlierSends`, with those whose notice is not yet committed. The library asks the primary about them (`Inquiry`) until each is confirmed or its notice committed, and returns the rest if the lineage ends.
An owner that resumes names its predecessor and its generation, and a mailbox that still stands there is known to be stale.

**Test.** `tests/mailbox/deposition_test.cc`. The simulator demands a notice for every dropped ticket, its workers also send outside commits, and nothing excuses a send whose process lives: no spool, no flag and no old WAL.

**Cost.** Fields appended to four frames, and two new frames. A send that fails just before the lineage ends can be reported both to its sender and to the new owner.
After a resumption from a WAL, an instance that was not the owner gets those sends back as *unknown*, though they may still arrive.
With an older gateway every outcome is *unknown*, and accepted sends are forgotten at the next `Resumed`. A WAL that has forgotten the owner now ends the lineage.

**Left.** `Accepted` was one number, so a later one lay beyond the dropped tickets. It is a range now. A WAL that has forgotten two changes of owner still deposes the only instance, which gets its open sends back.

**Not done.** A replicated count of owners would find every such WAL, but a standby of the version before would drop it.

Attacked: by seeds of `workers`, `crews` and `rollback`, the rig's `workers`, `twins` and `spool-twins`, the fuzzer, and each version's library against the other's gateway. No send that came back as never sent arrived.
An inquiry tells nothing of another application's associations (`Vouchers.Inquiry*`). [Endless resends](bug-earlier-sends-pile-up.md) made the library keep every copy.
