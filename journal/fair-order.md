# Quiet peers overtake a flood

**Decision.** Among the deliveries that no application has been offered, everything else overtakes the messages of a peer that has over 4,096 unread, and eight times the mean of the others.

## The problem

A mailbox is one queue, numbered as messages arrive. A stopped application gets its full windows, so one peer could put gigabytes before everybody else's next message. [A limit on each peer](bug-one-peer-takes-more-than-its-share.md) helps only while the application reads.

| option | |
| --- | --- |
| Close the window sooner | It stops honest peers too, within two seconds at the rated load. |
| A queue for each peer, numbered when offered | The log, the snapshots, the rejoin and the spool all rest on one numbered queue. |
| Offer out of order | Every library counts on ascending numbers. |
| Reorder the whole queue in one fact | Millions of deliveries would move in one turn, on both machines. |
| **Sweep from the end to the front, 8,192 deliveries a step** | A step is one small fact. At one step in 2 ms, a message passes three to four million a second. |

While there is a flood, an application is offered 2,048 deliveries ahead, and not 65,536.

## What had to stay true

- **A snapshot in progress.** We had thought that a standby's own snapshot ruled this out. But a copy that holds a suffix can give up a delivery that leaves it, and still holds a suffix. The snapshot's place moves back by as many.
- **The only copy on a disk.** Such a partial WAL may be that. So a step waits until the primary's WAL and the mate are whole, and hold all that it moves.
- **A resumed WAL** may have forgotten what it offered, and flags all that it held by number. Those keep their places.

## What is left

A message still waits behind what the library has already taken, which `receive_buffer` bounds, and behind up to 65,536 that were offered before the flood was seen.
The messages of an association that has ended are not overtaken, nor are those that a slow worker has left aside. Nothing overtakes beside a mate of 1.0.0.
