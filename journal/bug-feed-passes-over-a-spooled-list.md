# `feed --all` succeeded while a part of the list was elsewhere

**Found by** the outside test of the record, as a lead.

**How it showed.** The older set-aside messages were in a spool, or on a machine that was away. `list` failed and said so, but `feed --all` fed the newer ones ahead of them, and exited with 0.

**Cause.** Only the commands that read asked whether the list was whole.

**Fix.** `feed --all` asks too, and feeds nothing if it is not.

**Cost.** While a machine is away, messages can be fed only by name.

**Test.** `test_spooled_lists.py`.
