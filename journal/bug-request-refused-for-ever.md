# The gateway refused a request that the library repeats for ever
Review: B39. Found by an outside review. Status: mended.

**How it showed.** After a reload or a takeover to a smaller `send_memory`, with a stuck peer holding more than that, no peer got anything and the roles flapped. Also, a commit that released over 65,536 answers was refused at every repeat.

**Cause.** The gateway judged by the new limit what was asked under the old one. The library did not count the events of no association, which every commit consumes.

**Fix.** No grant is taken back within a term, and what is held beyond a smaller limit is granted on top of it (`SendMemory`). A commit consumes only as many answers as fit, and the next one goes on.

**Test.** `SmallerSendMemory` and `LibraryMakesNoCommitThatTheGatewayMustRefuse`, in `tests/mailbox/waiting_test.cc`.

**Cost.** Until the next change of role, the gateway may hold the new limit and that backlog once for each application.

**Left.** Workers divide that grant evenly, so the one that has the stuck peer may have no room until that peer reads or ends.

Attacked: a real gateway with a stuck peer was reloaded to a `send_memory` below its backlog, restarted twice, and given a successor. Another peer got every send. The commit of many answers was only read.
