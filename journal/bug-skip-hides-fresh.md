# After `skip`, `Resumed` hides that the state was lost

**Found by** the outside test of the operator's tools (tools-10). Status: open.

**How it shows.** Both machines lose power, and the operator skips a message before the application has started. The application then gets `fresh = false`, with no checkpoint and an empty table. For a process that starts later, that flag is the only sign of the loss.

**Cause.** The library infers `fresh` from the cursor (`client/core/session.cc`), which `skip` has moved (`src/mailbox/aside_queue.cc`).

**What a fix needs.** The gateway should say it.

**Test,** expected to fail: `tests/outside/tools/skip_hides_fresh.py`.
