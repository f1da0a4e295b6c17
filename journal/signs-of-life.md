# Signs of life while output is held

**Decision.** Once no output has left for 250 ms, the primary answers a HEARTBEAT at once, and DATA with a COOKIE ACK. Neither reveals a fact, and both need the lease. It stops after 12 s.

**The problem.** A lone primary whose disk froze for 1.5 s lost hundreds of associations, nearly all with carrier timers, which bear 0.7 s of silence.

**Measured,** in one run each, with 400 such usrsctp associations and the disk frozen for 1.5 s in every 4: none ended, where d15bcc54 ended 633. The longest stall was 2.6 s.

**Why not a SACK with a closed window.** It would have to repeat exactly the last one that was released, with its gap blocks, or look old or like reneging. The store has gone on since, so every SACK would have to be remembered as it leaves.
And it would not help: usrsctp [clears its count of timeouts](bug-full-memory-costs-associations.md) only for a SACK of new DATA, and Linux only while one chunk is outstanding. A COOKIE ACK clears usrsctp's, up to its limit of 30 sends.

**Linux** ignores the COOKIE ACK, so only the answers to its heartbeats help it. That was not measured.

**Both disks at once** (K54). In `tests/promises/run.py calm`, seed 5401, both disks were frozen for 0.8, 1.5 and 3 s under 400 usrsctp associations, half with carrier timers. None ended, and messages waited 0.9, 1.6 and 4.5 s.
A longer freeze must end some, since usrsctp sends a chunk only 30 times, which takes 3.6 s with those timers.
If both *machines* stand still, no process is left to answer, so that is now listed among the limits. A program in the kernel could answer for two stopped processes, but not for two stopped machines.
