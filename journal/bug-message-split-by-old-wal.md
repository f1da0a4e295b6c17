# A message whose fragments an old WAL has split is in no spool

Review: B12 (L14). Status: open.

**How it shows.** Both nodes hold a message's first fragment, which is SACKed. The standby pauses, and the primary resumes from a WAL that was put back to before that fragment.
It takes the last fragment, and is then found out. Each node spools its copy, and neither spool has the message. The application is told that messages may be missing.
The simulator's `rollback` class excuses it, as `split_by_rollback`.

**Cause.** A spool holds only whole messages, and copies are never joined.

**What would mend it.** To spool fragments too, and join them in the library. That changes the spool's format and the application protocol, and was not tried.
If no standby had the forgotten fragment, nothing can: the peer has freed it, and the only disk that had it has lost it.

**Test,** expected to fail: `WalThatWasPutBack.KnownBugLosesNoMessageOfWhichEachNodeHasAPart`. The case beside it passes with two whole messages in place of the fragments.
