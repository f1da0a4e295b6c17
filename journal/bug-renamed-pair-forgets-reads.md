# Renaming a pair hid its reads in doubt

**Found by** the outside test of the operator's tools (tools-4).

**How it showed.** After the documented steps to rename a pair, about 7,400 of 15,000 reads in doubt were in no export, which said that it was whole.

**Cause.** The folder of the older copies has the pair's name, unlike the WAL and the spools.

**Fix.** A WAL or spools without a note of their pair are the operator's word that the pair was renamed. The gateway then renames
that folder too. It refuses to start if there are several, or if the new name's has files.

**Rejected.** To adopt any such folder. A machine that was cleaned and has joined another pair would export the former pair's messages.

**Cost.** None. A spare's folder for the pair is still renamed by hand, as the manual now says.

**Tests.** `tests/host/renamed_pair_test.cc`.
