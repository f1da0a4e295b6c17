# A bid that arrives late

**Decision.** Every bid for a mailbox has a name of its own, also one that only repeats a bid whose connection broke. The name's low bits count the library's tries, so the gateway can tell
which of two tries is the later. An instance that resumes under a name has therefore owned the mailbox all along.

## The problem

The simulator had given workers only one fault at a time. The class `crews` gives them the faults of `multiple`, and four of 60,000 seeds failed in storms. In the one that we traced, a commit was called accepted that no gateway had carried out.

A worker bid, gave up on that connection in a storm, and bid again under the same name. The second bid won. The worker was then dismissed for its silence, and the `Deposed` did not reach it.
Now the first bid arrived, and seated the same name again. The worker came back and resumed. Its seat counted on from the highest request that anybody had made, so its own requests were taken for repeats, and acknowledged.
A send that had been accepted was thus dropped silently.

A sole owner and its twin had the same hole. They change places far less often than workers do, and no seed had found it. `Workers.LateBidDoesNotReviveTheShareOfOneThatMissedItsDeposition` plays it step by step.

## What we weighed

| design | why not |
| --- | --- |
| The mailbox counts its owners, and an instance that resumes shows that number. | The count would be a new field of the replicated state. A standby of the version before would drop it, and depose every owner at its first takeover. It was not built. |
| A new, unrelated name for each try. | It was built first, and passed over 200,000 seeds. But an only instance can then be deposed by its own late bid, which it never was before. We saw that while writing the model. |
| **A new name that counts the tries.** | |

The gateway needs no new state, and no frame changes. An older library keeps its hole, and an older gateway merely takes two tries for two instances. `tests/model/bids.pml` has both rules, and fails without either.

## What else that class found

- A commit that is made while `Lost` waits is written off, and its sends come back. They came after the next `Resumed`. A worker that then committed them named an association that was not in its share, and was refused for ever.
  This was a known flaw that we had thought harmless. They now come with the other notices of the loss, and the checker has lost two special cases.
- A worker that had had requests accepted by a successor, which then died, came back to the deposed primary. That compared them with the mailbox's count, not the seat's, and so did not learn that it was stale.
  It refused the worker's next request as malformed (`crews` 306116277 at df56773).
- A commit that named one association once for each of 439 events was refused, because the library counted each event once for every later one.
