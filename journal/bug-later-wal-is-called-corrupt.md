# A release that is gone back to calls the WAL corrupt

Status: partly mended. **Found by** the outside test of the operator's tools (operator-11).

**Cause.** A batch whose facts could not be applied was reported like one whose checksum fails: "Check the disk".

**Fix.** If the checksums are right, the alarm says so, and that a later version may have written the segment (`WalOfALaterVersion.*`). What can be read is spooled, as before.

**What is left.** That helps only those who go back to 3.1.0 or later. 3.0.0 is released, and says what it says.
We could have put the new WAL where 3.0.0 does not look. It would then start without a word beside messages that nobody has read, which is worse than a misleading alarm.
