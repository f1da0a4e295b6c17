# Workers that relay

**Decision.** A worker's commit may send on any association of its application. The gateway marks such a send's number, and leaves it out of the confirmations that the association's owner gets.
The sender's library asks how that queue stands, and so learns when to free its copy and when to hold back.

## The problem

An STP or a Diameter agent sends each message on another association than it came from. [Workers](workers.md) could send only on their own, so such an application was limited to one process.

To lift the check is not enough. `Confirmed`, `Down` and `Inquiry` all say "this association's sends up to number *n*", and each worker counts its requests by itself. One worker's confirmation would free another's copy, which promise 2 needs if the lineage ends.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| Pass the message to the owner, who sends it. | It takes a second commit and a second sync, and the log has the payload once more. |
| Confirm each worker's sends separately. | Every association then needs a durable number for each seat, and each SACK does more work, also where nobody relays. |
| **Mark the number, and let the sender ask.** | A send that is not relayed pays for a few comparisons. The gateway keeps nothing. |

The answer gives the queue's first unconfirmed TSN and its end. What was accepted before the question lies before that end, on any primary. A library asks about 1,024 associations every 20 ms, and about half-full ones out of turn.

## What it costs

- A copy is freed a question or two after its confirmation, and only once the other workers' sends of that moment are confirmed too. If the lineage ends meanwhile, it comes back as *unknown*.
- No library knows all that is in a queue, so the gateway cannot refuse a relaying application at twice the send buffer. Its send memory still bounds it.
- The owner does not count relayed sends, so a peer that stops reading can hold more than one buffer, and twice its `peer_send_memory`.
- After `Lost`, every `Down` of such workers has `sends_may_be_missing`.
- A commit with a send on another's association was refused with `kNotOwner`, and now takes effect.

## Measured

`tests/operations/relay_trial.py` runs `examples/relay.cc` as four workers behind a pair, with 2,000 skewed clients and 8 servers on a third gateway. The servers hold 200,000 requests, and answer in random order.
It kills one worker; the primary; two workers and the primary; all workers; and one worker with both gateways. Each is started again within 0.3 s.
All of that shared five cores. The WALs were in memory, and the pair had the tests' patient timers.

| seed | requests/s | open | requests, each answered once | median | worst, one way |
| --- | --- | --- | --- | --- | --- |
| 11 | 15,000, the rated load | 200,000 | 465,656 | 4.1 ms | 1,288 ms |
| 12 | 15,000 | 200,000 | 469,565 | 5.5 ms | 789 ms |
| 13 | 30,000 | 1,000,000 | 1,635,484 | 8.6 ms | 3,528 ms |

No association ended. Seed 11 ran before the table's [gaps](keyed-table.md#measured) were mended. Two further runs, also exact, gave the worst delay of each fault in milliseconds.

| seed, open | no fault | a worker | the primary | it and two workers | all workers | both gateways and a worker |
| --- | --- | --- | --- | --- | --- | --- |
| 14, 200,000 | 13 | 116 | 306 | 470 | 326 | 737 |
| 13, a million | 28 | 722 | 311 | 1,126 | 1,405 | 3,571 |

A takeover does not depend on the table. A change of workers does, because each loads its part anew, twice for a restart. So does a restart from the WAL.
