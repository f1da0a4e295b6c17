# Workers that merely started had good messages set aside

Review: new. Found by the outside tests of the libraries and of the core. Status: mended.

**How it showed.** With `max_deliveries = 3`, eight sound workers started 100 ms apart over a backlog. Two SACKed messages were set aside as deadly, and never answered. No process had ended.

**Cause.** Every change of owners counted as a crash: a join, a hand-over, a skip and a clean restart too. It counted against the mailbox's oldest message, whoever had that.

**Fix.** An ownership now ends for a reason, and only an instance that hangs up without notice, falls silent or gets stuck has crashed. The gateway keeps each crash's share and last delivery, and a message's count is the number of those that cover it.
Each attachment holds its own trial, so a crash slows only the suspects' share. A conviction clears the crashes that it explains.

The gateway cannot see why a connection has closed, so `Ping` says whether the application is *at rest*: it has not received its `Resumed`, or it is leaving in order.
We first thought of taking every `Finish` for that. But a program may call it amid a batch and then die, so with events in hand it counts only if the client is closed next.
We also thought of excusing only an exit with nothing in hand. A worker may leave a stuck peer's events unconsumed for good, so each of its restarts would have been a crash.

A tester then found three faults in that fix.

| what happened | why | now |
| --- | --- | --- |
| A message that took 0.5 s to kill ended 48 supervised workers, and was never set aside. | Each restart deposed the next victim amid its batch, and a deposed instance counted as at rest. | Until it receives its `Deposed`, its end counts against its earlier messages. |
| Python's `finish()` amid a batch hid the exception that followed. | The `with` block closed the client. | A close while an exception is on its way up is no orderly end, in C++ too. |
| One kill had sound workers called stuck up to 11 times, and a good message set aside. | The trial waited for a message that they had rightly put by, and held back all others. | `Ping` says how far the application has come back for more. One that has is not idle, and its trial ends after a second. |

A deadly message was then never set aside while an older one of its share stayed unconsumed, because the trial ended at the older one. Now an instance whose trial has ended so is watched for another second.
If it crashes, and its successor does too, the next ones search by halves for the first message that they do not outlive for 3 s. One among 1,000 is found within 15 crashes.

| other ways past the older message | why not |
| --- | --- |
| Go on one by one, for a second each | A stuck peer's 1,000 messages would hold the share up for 1,000 s after one innocent kill. |
| Go on as soon as the application comes back for more | A message that kills a moment later, in another thread, would have a good one convicted. |
| Search after the first crash | Two innocent kills would hold traffic up for many seconds. It now takes three, each within seconds of the last. |

The outside test of the clients then found three more.

| what happened | why | now |
| --- | --- | --- |
| A message that killed after over 1 s of work ended ten instances in a row. | The library's pings acquitted it, though the application had not come back from it. | Only the time since it has come back counts. A library of 2.0.0 cannot say, and is judged as before. |
| With a limit of 2, one kill with 1,000 messages in hand held the other peers up for over 40 s. | Each was a suspect, and went alone. | That ends after a second, and the instance is watched. |
| A C program that returned from `main` after `hitless_finish` had crashed. | It had not closed the client. | The library takes `exit(0)` for a close. |

The outside test of those fixes found that `exit(1)` hid a crash, and that `exit` in a signal's handler could deadlock, so the library's own thread now sends the word. It also found a fruitless search repeated at each restart, with stalls of 12 s.
Such a search now ends, and an instance is held for only one new half. The price of the bounded trial stays: the 750th of 1,000 messages took eight crashes at a limit of two.

**What is left.** A message that its instance outlives for over 2 s, while it goes on receiving, is not held to have killed it.
An older library cannot say that it leaves in order. A process that a signal kills looks like one that has crashed.

**Tests.** `Blame.*`, `BesideAStuckPeer.*`, and `test_only_an_end_without_finish_counts*`.

**Cost.** Nine bytes at the end of `Ping` and one at the end of `Role`, which older ends ignore, and one more `Ping` at each `Resumed` and `Deposed`.
