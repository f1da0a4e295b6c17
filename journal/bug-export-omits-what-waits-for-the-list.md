# An export said `whole` while thousands of messages waited for the list

Found by the outside test of the proxy: proxy-12.

**How it showed.** The list was full, and 21,628 messages stayed in the pool's table.

**Cause.** The export did not know of them.

**Fix.** The pool reports `waiting_for_list`. The export waits up to 3 s for that to be zero, and otherwise prints what it has and fails.

**Test.** `test_an_export_fails_while_messages_wait_for_room_in_the_list`.

**Cost.** None.
