# Are the tests that changed after 11088ba9 as strict as before?

A second reader, a model that wrote none of it, read the changes to existing tests and judges from 11088ba9 to cb50a7e5, and compared them with the manual. It ran nothing. Cases that were only added were not checked.

**One new excuse was wider than the manual allows, and daf534a1 has narrowed it.** Two rest on rules that the reader did not find in it. They come first.

| what changed | strictness | justified? |
| --- | --- | --- |
| `check.cc`, `WasInHandAtALoss`: two processes may keep a message or a notice that the first had in hand at a `Lost` | looser | **Only in part.** The [stated limit](../docs/concepts/failures.md) needs a paused instance, and the loss of every copy that shows the change of owner. The judge asked for neither, and so passed the known issue in which that copy is only away. Since daf534a1, which the reader has read too, it is a finding unless the script destroys copies. Runs that were judged from 7eaa1a40 until then merely counted it. |
| `event_rules.h`: after a `Lost`, a flagged notice of an unknown association may be of another worker's share | looser | Plausible, since an ended lineage has no shares, but not found in the manual. The excuse never expires. |
| `rig.py`: a pair is whole though a spool of parked sends stays | looser | Only by the changelog. `parked_copy_stays` demands that their process has gone. |
| `check.cc`: a notice may follow a spool's unreleased one, flagged | looser | Yes. A notice [can come again](../docs/concepts/promises.md) until it is committed. |
| `check.cc`: a reflected ABORT behind its sender's SHUTDOWN COMPLETE ends nothing | looser | Yes, by RFC 9260, 8.4. |
| `check.cc`: an unaccepted send may die with its process if the `Down` came before the `Lost`, but not once it could be parked | both | Yes. The promise is about accepted sends. |
| `check.cc`: a worker's lineage, commits without a checkpoint, and notices that need no commit | corrected | Yes. Each has a written history with an error that must still be found. |
| `check.cc` demands an answer to a `Connect`. `run.py` also calls `ledger.py`. | stricter | The new excuses in `run.py` cover only the ledger's findings. |
| `ledger.py`: the last owner goes by the owners' order, and open connects are found | stricter | |
| The simulator's ledger: a damaged disk excuses only letters that were written before it. Syncs are gathered without shards too. | stricter | It still excuses the known issue of a notice to two workers, in fewer cases. |
| The simulator's operator gives up `unknown-spare`, and its application commits late notices | the same | Yes. The runbook has that step, and it earns no excuse. |
| The deaf radio nodes of the simulator and of `RandomSuccessions` answer the late probe | an easier workload, changed after a seed failed | Yes, by a stated change: a node that answers nothing is now shut down. Only `ResetTest` and `test_reset_barrier.py` still have such a node. The former seeds may have no shutdown, 120 are new, and none may misdirect. |
| `listing_peer.py` draws a new tag after an ABORT. `RefusedInit*` waits 60 s, and not 4. | an easier peer, changed after a test failed | Yes. A real stack dials anew, and the changelog states the minute. |
| `Accept.ForgedOrMisdirectedCookieIsIgnored` no longer has a takeover before the forged cookie | narrower | Yes. A successor now aborts it, which a new case checks. |
| `StarvedWorker.*` | stricter | One turn must empty the backlog, where 50 could. |
| `SipLinksTest`, `test_sip_proxy.py`, `ResetTest`, `SettingAside`, `LongQueues`, `SpoolReleases`, `PausedOwner`, `OwnerOfASpooledCopy` | as strict, of a changed behaviour | Yes. They pinned a guess, a timer, a repeat or a limit that has gone. |
| Expected failures that became plain tests. The one of the successor's clock moved to `test_clocks.py`. | stricter | |
| The mutant `knock-ends-failsafe-mode` names no rule, and others name another suite or rule | looser for the first | Any failure now catches it, since [it cannot make `PromiseOutlastsAKnock` fire](mutants-settled.md). A new mutant does. |
| `tests/outside/limits/crowd.cc` visits at most 500,000 timers a second | easier above 10,000 associations | It is a load generator. Its timers are coarser there. |
