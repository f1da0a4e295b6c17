# A spool waited for a machine that had handed in, or had changed its address

Found by our own attempts to break the seal and the last copies (K33). Status: mended.

**How it showed.** A spool waited until the operator gave a machine up, in two cases. A spare had changed its address since it served. Or a machine had handed in and gone, while another was still missing.

**Cause.** A spare's name has its address, and it answered only for its present one. And only the primary of the moment knew who had handed in, for three seconds.

**Fix.** A spare keeps the names under which it has served in `spare/names.txt`, and hands in under all of them. While a seal waits, the log notes who has handed in, with the files that the primary then had (`spool/hand_ins.h`). Any primary that has all those files counts the note. One that lacks any waits for that machine again, and a mate that is heard must always speak for itself.

**Cost.** A few bytes of log for each wait. A machine that is cloned with its `state_dir` and its host name answers for the original, with the copy that it was cloned with.

**Tests.** `HandedInAndGone.*`, `test_one_does_not_hand_in_for_the_other`.
