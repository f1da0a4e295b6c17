# After a hand-over, the twin's spool repeated what the former owner had had

**Found by** the outside test of the libraries' fixes (copies-3).

**How it showed.** The twin read the spool at once, and got ten notices that the living former owner had been given.

**Cause.** A deposed sole owner hangs up and dials again. The gateway keeps reports by connection, so a gathering in that gap saw no such instance.

**Fix.** A reader that has a predecessor waits for one report, for up to 300 ms of its ownership, as it does for workers.

**Cost.** After a predecessor's death, `Spooled` comes up to 300 ms later.

**Test.** `Spools.LeaveOutWhatAnOwnerHasHadThatIsDiallingAgainAfterAHandOver`.
