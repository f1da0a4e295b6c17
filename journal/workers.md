# Workers

**Decision.** Workers share one mailbox, and each has the associations whose id falls on its seat. Whenever one comes or goes, all are deposed and resume from
their checkpoints with new shares. That is the path which a twin already took, so the library has no new event and the gateway no state for each association.

## The problem

One process had to consume all that an application received. Users of other SCTP front ends ask to spread associations over several, and to
restart those one at a time. An association must have one owner, must move with its checkpoint, and must not be touched by an owner that has slept through the move.

## What we weighed

Only the last of these was built. The others fell on paper, so there are no numbers for them.

| design | why not |
| --- | --- |
| A mailbox for each worker, with deliveries moved between them. | A follower that is catching up may not have the deliveries that are to move. Their numbers would change too. |
| A fixed number of partitions, each a mailbox with one owner. | A worker would own several, each with its own requests and cursor. A commit across two would no longer be one step. |
| An owner and a generation stored with each association, and events that grant and revoke it. | Survivors would keep their work in hand. But a commit could be refused after later ones had been sent, so the library would need a way to unwind those. Every application would need to handle a revocation beside `Deposed`. |
| **One generation for the whole mailbox, and shares computed from it.** | |

The last is the eager rebalance of Kafka's consumer groups. There it is known for long pauses, because the group waits for every member. Here nobody waits for
anybody: one fact fences all the old owners, and each worker resumes after its own round trip.

## How it fits what there was

- **The cursor.** A worker lists the deliveries that it consumes. The gateway turns that into the [selection](commit-per-association.md) that a follower already understands, and sets aside what belongs to the others.
  If a worker stops receiving, the gateway moves the cursor past its backlog as soon as another worker wants more.
- **Requests.** Each seat counts its own. SCTP confirms an association's sends by number, so those must ascend across owners. A seat therefore starts from the highest number that any has used.
- **Names.** A deposed library bids under a new instance, so that an old bid is never taken for an ownership. If that counted as a newcomer, each generation would cause the next. So a worker also has a name that lasts, and does not hang up when it is deposed.

## What it costs

- A healthy worker loses its uncommitted work whenever another comes or goes, and reads its checkpoints again. A worker that flaps costs all the others that.
- Each worker's attachment looks at every delivery, and most deliveries are set aside once. The gateway's work grows with the number of workers.

## What failed

At first a worker was dismissed after a twin's 100 ms of silence, or 30 ms after a takeover. One of the first five runs of `workloads/workers.toml` then stalled for 16 s, and an association was aborted.
Its median wait was five times the others', which suggests a shortage of processor time, but its logs were not kept. On four cores in place of eight we saw the likely mechanism. A starved worker was dismissed, which threw away
everybody's work in hand, which starved the next: a hundred tenures in one short run.

For a twin a false verdict costs one process one batch, so we had guessed that the same times would do. The timeout is now 200 ms, and doubles up to 800 ms whenever a dismissed worker comes straight back.
The drill's workers also committed four times as often as one instance, and no longer do. The same starved run then had 11 tenures, and six changes of generation on another machine. It still fails, because
the peers' own stacks need more than four cores. So does one instance, though less badly: the worst stall was 3.5 s and 15 s in two runs, against 21 s and 24 s with four workers.

The simulator's first check passed with a planted bug that withheld checkpoints, which the drill caught. It now checks that each transaction builds on the latest checkpoint of each of its associations.

## Measured

The worst stall after each fault of `workloads/workers.toml`, in ms, at the rated load on eight shared cores:

| seed | a worker is killed | a worker is paused | the primary loses power |
| --- | --- | --- | --- |
| 8201, which had failed | 187 | 277 | 998 |
| 9301 | 120 | 240 | 849 |
| 9302 | 59 | 251 | 991 |
| 9303 | 83 | 243 | 773 |
| 9401 | 49 | 236 | 793 |
| 9402, which fails | 71 | 366 | 1,127 |
| 9403 | 140 | 349 | 755 |

Nothing was lost, and no run had a change of generation that no fault had caused. But the last column lies around the workload's limit of 1,000 ms, and seed 9402 breaks it.
The machine's host took 26 s of processor time from that run, and 31 s from 9403. The stall does not need workers: with one instance and no other fault it was 1,011 and 768 ms on the same machine.
