# A machine remembers how much it has revealed

[A later rule](resumption.md) has replaced much of this.

Before output leaves, the primary stores the log's stamp in a page of the run folder, which outlasts the process but not a boot. After a crash of the process, that refuses a WAL that was put back, and proves an honest one.
So the 4 s of quiet after a resumption are gone after a crash, and count from the boot otherwise.

## The problem

Nothing told a WAL that had lost its last second from an honest one. So [every resumption](bug-forgotten-send-takes-a-tsn.md) held new sends for 4 s, a peer that closed meanwhile missed them, and for two minutes a duplicated packet ended its association.
The commonest resumption, after a crash, paid all that for an operator's error that had not happened.

## The options

| | |
| --- | --- |
| A mark beside the WAL | Whoever puts the folder back puts that back too. |
| The arbiter's record, before each release | It would be on the data path. |
| A file in the run folder, written with `pwrite` | A system call for each commit. |
| **A mapped page there** | Three stores. It is used only on tmpfs, because a disk can hold up a store to a mapped page. |
| Take a missing page for a boot | Wrong in a container, whose run folder is new while the host's uptime is long. So the state folder notes the boot's id, and only another id shows a boot. |

The page of the last epoch's primary is a proof by itself. In a comparison of logs each vote carries its machine's stamp, and whether it has been up for 4 s.
The first version trusted that proof even within the quiet time of an earlier resumption, which a crash then cut short. That was found by reading. An association that is still on probation now brings the whole 4 s.

## What is left, and why

After a boot the machine has only its disk. A `Sole` WAL that was put back by under a second, and one that lost power a moment earlier, are then the same bytes beside the same record. No rule can resume the second and refuse the first.
So probation stays, and with it the notice `WalResumed`. The same holds for a single gateway whose WAL is put back to a lineage that it has ended.

The drill's power cut leaves the run folder alone, so its resumptions have no quiet time. A real boot takes over 4 s, and has none either. The simulator boots at once, and waits.
