# In an overload of the disks, one fault made traffic wait for a whole snapshot

**Found by** the outside test of the peak, as its first lead: stops of 7 and 9 s. We showed it with disks of 150 and 130 MB/s, messages of up to 1 MiB and a backlog of 2 GB. The slower disk began anew every 2 s. A power cut of the other machine then stopped all traffic for over 10 s in 2 runs of 4, and usrsctp lost all 20 associations. The pair had said that it was unprotected.

**Cause.** [A new chain writes first what no disk has](late-wal.md), and output relies on it from then on. `UnsavedFacts` kept at most 32 MiB of that, since back-pressure was thought to stop at 8 MiB. But it also waits for 160 ms to pass, and the syncs took 300. A log of the new chains showed that 5 of 9 had forgotten some, and such a chain counts only once it is whole.

**Fix.** It keeps 256 MiB, which only a primary that has waived its disks should reach. Four runs then lost no call, and stalled for at most 1.5 s.

**Wrong guesses.** We first blamed the graceful closes, which the tester's runs had in common. Nine runs with closes, at other loads and speeds, stalled for under 2 s.

**Cost.** A stopped WAL may hold that much memory, and the turn that begins the new chain reads it all.

**What is left.** The slower disk still never becomes whole while the overload lasts, and the pair says so. `Unreplicated` counts each request as a delivery, so a new chain may write more first than it needs to.

**Test.** `LateWal.OfASuccessorWritesFirstWhatNoDiskHasThoughAnOverloadHasMadeThatMuch`, and `tests/outside/limits/fault_in_an_overload_of_the_disks.py`.
