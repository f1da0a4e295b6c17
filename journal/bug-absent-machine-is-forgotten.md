# An absent machine's disk and spools were forgotten

Found by the second outside test of the record. Status: mended.

**How it showed.** While the machine with the smaller disk was stopped, the other took 84,000 messages. The smaller one later inherited them, and stood still.
And when a spare took the place of a failed primary, a partial spool was offered at once and without a flag. Its 6,000 messages came before 10,000 older ones.

**Cause.** Both rules asked only whether some mate was alive.

**Fix.** A node remembers the size of its mate's disk, in its WAL too. A partial spool's head says which deliveries it lacks. Unless another copy has got that far, it says `damaged`, and it first waits if a replaced machine may have them.

**Tests.** `*CountsWhileThatMachineIsAwayAndThroughARestart` and `PartialSpoolBesideASpare.*`.

**Cost.** Each batch has 8 bytes more. If the replaced machine stays away, that spool waits for the whole ten minutes.
