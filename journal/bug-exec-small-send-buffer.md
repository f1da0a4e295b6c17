# With a small `send_buffer`, a program's death aborted a slow peer

Found by the outside test of the connectors (connectors-16).

**How it showed.** With `send_buffer = 65536`, a server wrote 200 KB to a peer that was not reading, and was killed. The association was aborted, and the accepted sends were in no list.

**Cause.** A step could hold 256 KiB and one credit of 64 KiB, whatever the buffer. But the reserve that must take the last commit is only as large as the buffer.

**Fix.** The step and the credit together are bounded by the association's real buffer. Writes that still find no room are [set aside](bug-exec-failed-sends-vanish.md).

**Cost.** With a buffer below 256 KiB, a program asks for credit more often.

**Test.** `test_a_death_does_not_abort_a_peer_that_has_stopped_reading`.
