# After `skip`, `Resumed` hides that the state was lost

**Found by** the outside test of the operator's tools (tools-10). Status: mended.

**How it shows.** Both machines lose power, and the operator skips a message before the application has started. The application then gets `fresh = false`, with no checkpoint and an empty table. For a process that starts later, that flag is the only sign of the loss.

**Cause.** The library infers `fresh` from the cursor (`client/core/session.cc`), which `skip` has moved (`src/mailbox/aside_queue.cc`).

**Fix.** A skip moves the cursor, and leaves all earlier deliveries in the mailbox. So a mailbox is fresh if it has had no request and still has its first delivery, which is an `Up` and cannot be skipped. `Attached` already says that, so the gateway is unchanged.

**Cost.** None.

**Tests.** `MailboxCommands.AMailboxIsFreshUntilItsApplicationCommitsThoughAMessageWasSkipped`, and `tests/outside/tools/skip_hides_fresh.py`.
