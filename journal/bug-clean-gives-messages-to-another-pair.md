# A machine that changed pairs gave its former pair's messages to the new one

Review: new, found by a tester. Status: mended.

**How it showed.** A dead primary was repaired, cleaned as the guide says, and joined to another pair. That pair's application read 2,342 of the first pair's messages from a spool, and released them.

**Cause.** `hitless clean` removed the note of whose `state_dir` it is, and left the WAL. Neither a WAL nor a spool names its pair.

**Fix.** The note stays while a WAL or a spool is there, so `hitless run` refuses that `state_dir` to another pair. The note is synced, and a primary that has never heard a mate writes one too, as `pair-without-mate`.

**Test.** `test_wal_is_not_given_to_another_pair_even_after_a_clean`.

**Cost.** The new pair needs another `state_dir`. To rename a pair, or a single gateway, the operator removes the note by hand. A folder that an earlier version has cleaned has no note.

Attacked: at first that primary wrote the file `pair`, which also says that [a mate has been heard](bug-single-gateway-resumes-a-former-primary.md). A single gateway that was upgraded, rolled back and upgraded again then ended its associations. Hence the second name: `test_single_gateway_notes_its_pair*`.
