# A relay under `hitless exec` forwarded messages twice

Review: B42. Found by an outside review. Status: mended.

**How it showed.** A congested peer sent an ASP Active and 100 messages. After a restart the far side had 200.

**Cause.** The transcript had seen the queued answer, so it could not be committed before that, and the association's reads were withheld with it. Writes on other associations went on.

**Fix.** Reads are never withheld. The transcript sees a write only in the commit that carries it, so a request whose answer still waits is replayed as unanswered.

**Test.** `test_a_relay_forwards_nothing_twice_while_an_opening_waits_behind_writes`. **Cost.** A copy of the transcript in each commit that changes it.

Attacked: the test only had `--write-behind`, since its relay would block without. It now has a relay that does not, and runs in both modes. On c223497 the far side gets 200 messages. The fix held.
