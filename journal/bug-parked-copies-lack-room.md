# Last copies beyond the list's room died with the process

**Found by** the work on [parked copies](bug-last-copies-die-with-the-process.md) (the rest of K7). The outside test of the record found that the wrong ones were listed (record-3 and record-4).

**How it showed.** Only 65,536 of a library's held notices and messages were parked, or an eighth of `receive_memory`. A living worker's were listed, so `feed` sent them and the worker got their notices too. A dead owner's were hidden until a successor came.

**Cause.** They shared the operator's list, with its limits and its charge on the receive memory. And the list hid those of the mailbox's *owner*, which says nothing of who lives.

**Fix.** Parked items have their own room, which is what had bounded them in the lost lineage: `send_memory`, and the libraries' buffers. They take no receive memory, so they cannot keep peers out, and the disk's budget counts them like a table.
Each library names itself in `Hello`. Its items are hidden, and refused by `feed`, exactly while it is connected.

A pass over millions would have counted as a silence, so the library now sweeps them in slices of 2,048.
A sweep for every batch made 200,000 notices take 3.9 s, so one that follows a mere shrinking now waits 100 ms. An application that finished in that time left them all listed (copies-6). So the last 2,048 do not wait, and `Finish` waits for the withdrawals.

| option | why not |
| --- | --- |
| Refuse sends beyond the old room. | It would cut `send_memory` to an eighth of `receive_memory` for everybody, for the sake of a third failure. |
| Park the unaccepted sends first, and let the rest go. | Those are the ones that a process may lose. The accepted ones are the last copies once a disk is lost. |

**Cost.** While a spool waits, a gateway may hold as much again as the lost lineage had unconfirmed, and about 100 bytes more for each. If several losses together leave more than that, the items that find no room stay in the spool of the earlier list.
A library whose connection has timed out cannot be told from a dead one, so its items are then listed.

**Tests.** `Spools.EveryHeldNoticeOutlastsTheApplicationHoweverManyThereAre`, and those of `SettingAside` with `Park` in their names.

**Python's `finish()`** gave that wait no time, so up to 155,265 of 200,000 committed notices stayed listed. The outside test of the last fixes found it. It now waits for up to 5 s, since no signal can interrupt that call. Only the slow test `python_finish_leaves_notices_listed.py` shows it.
