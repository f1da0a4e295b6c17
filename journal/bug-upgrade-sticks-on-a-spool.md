# The upgrade from 1.0.0 stuck half-way if a spool waited

Found by the outside test of the operator's work. Status: mended.

**How it showed.** The upgraded machine had a spool. The pair stayed unprotected, and `drain` on the mate refused.

**Cause.** The check wanted a copy on the other disk, which 1.0.0 cannot take.

**Fix.** Beside a living mate of 1.0.0, a spool on one disk counts as saved, as it does in that version.

**Tests.** `CountsAsSavedOnOneDiskBesideAMateOfVersionOne`.

**Cost.** Until both machines are upgraded, "protected" says of spools only what it said in 1.0.0.
