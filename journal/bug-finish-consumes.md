# `Finish` consumed events that the application was keeping
Review: B32. Found by an outside review. Status: mended.

**How it showed.** A per-association application kept a stuck association's message, called `Finish` as the guide says, and its successor never got that message.

**Cause.** `Finish` was a plain `Commit`, in every mode.

**Fix.** It consumes nothing, and waits for the last ticket. At first it still committed with `auto_commit`.

**Test.** `tests/mailbox/finish_test.cc`, and `test_finish_leaves_the_events_that_are_being_kept`.

**Cost.** An application without `auto_commit` that relied on `Finish` as its last commit now leaves that batch to its successor.

Attacked: by reading `Finish` and `close` in all three languages, in each mode. Only Python's broke: see [the interrupted receive](bug-interrupted-receive.md).
