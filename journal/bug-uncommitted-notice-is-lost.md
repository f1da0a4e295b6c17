# A failure notice that was uncommitted at `Lost` never came again

**Found by** the outside test of the record (record-1).

**How it showed.** An owner with manual commits had taken ten `SendFailed` and not committed them when both machines lost power. `Spooled` announced ten sends, the reading gave none, and the release deleted them.

**Cause.** The library counted a notice as told once it was *delivered*. It dropped its own copy for that reason, and the spool's reader left out each of its own sends for the same one.

**Fix.** Told means committed. When the application takes `Lost`, the inbox names the notices that it has not committed. The reader no longer leaves those out. The library's copies of them wait for the seal like those of an earlier ownership, and come by themselves if the sealed copy lacks them.

**What failed, or was rejected.** To decide when the loss is *pushed* is too early: the application may still commit until it takes the `Lost`. To filter by `Inbox::sends_committed` would rest on a list that forgets.

**Cost.** A program that acts on a notice and does not commit it before `Lost` gets it again, flagged. With `auto_commit` nothing changes, since `Lost` never shares a batch.

**Test.** `NoticeAtLost.*`. The outside script passes in all four of its modes.
