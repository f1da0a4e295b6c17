# The simulator excused more than it needed to

Review: B78. Found by an outside review. Status: mended. The excuses that hid bugs went with those bugs' fixes. These hid none.

| it was | it is |
| --- | --- |
| One peer that stopped reading excused every stall. | It excuses only the letters to that peer. |
| A send could fail on an association that lived on. | Its association must go down, unless a lineage has ended. |
| After an old WAL, a send that was called never sent could arrive. | Only if the application was told of the WAL too. |
| The gateway never had the SCTP timers that are shipped. | A fifth of the groups have them in runs with single faults. |

**Evidence.** 23,000 new seeds of thirteen classes, 7,000 of them `single` and 3,500 `rollback`. Two failed. One was a cold start between machines with different timers, which has its own fix. The other is below.

**Undone.** Letting the next fault come without a second's pause joined two hitches of the log into one of 267 ms, which rightly costs the standby (one `hitch` seed of 800). The pause stays.
Excusing a refusal only for an association that was never up failed `rejoin` seed 36 later: the refusal of an earlier INIT had been overtaken by the handshake. That excuse stays too.

**Left.** The ABORT after a failed dial is real, and its excuse is narrow. The gentler links and loads of `hitch` and `timers` stay as they are.
