# A replay that failed cost the association's messages

Review: new, found by the rig's `exec` scenario. Status: mended.

**How it showed.** A successor did not answer a replayed request. The association was aborted, and the messages that its peer had seen SACKed were discarded.

**Cause.** They were thought useless to a program without the session, though it was given those of an association that had ended.

**Fix.** It reads them, and then the end.

**Test.** `test_the_messages_of_an_association_whose_replay_fails_are_still_read`. **Cost.** A program may get data on a link that it has not opened. Its answers fail.

Attacked: the mutant was caught. The rest was only read.
