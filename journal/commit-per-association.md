# Committing each association by itself

**Decision.** A mailbox keeps its one cursor and its dense queue. A commit may name deliveries that the cursor passes but that stay, and these move to a
small ordered map until a later commit releases them. The library, and not the gateway, knows which belong to which association.

## The problem

A commit covered all that the application had received. A program under [`hitless exec`](exec.md) reads each socket when it likes. The first trial of
that therefore committed messages as soon as it had queued them for the program, and lost 44 when the program had frozen 100 ms before a power cut.
The other choice was to commit only once everything had been read. We ran that too, as a stand-in while this was being written: one unread socket
then made a successor read all other sockets' messages again, and 65,536 deliveries later it would have stopped them all.

## What we weighed

Only the last of these was built. The others fell on paper, for the reasons given, so there are no numbers for them.

| design | why not |
| --- | --- |
| Mark consumed deliveries in the queue, and drop them when they reach its head. | One stuck association pins the head. At the rated load the marks then grow by 1.4 MB a second, without limit. |
| A queue for each association. | Every application would pay for it on the hot path. The snapshot, the reuse of held payloads and the spool all rest on one dense sequence, and so does the atomic commit. |
| Put what is not consumed back at the tail, under new numbers. | It overtakes nothing only if all of that association's later deliveries move too. A follower that is catching up may not have them yet. |
| **Set aside what the cursor passes.** | |

Setting aside changes nothing for an application that does not use it. A delivery keeps its number, so the snapshot's walk from the newest to the oldest simply goes on
into the map. The follower is told how many are aside, so it knows when it has them all. The primary lists in the fact whatever a follower could
not work out without the deliveries: which are released, and whose checkpoint goes with a `Down`.

## What it costs

- A message that is overtaken costs 16 bytes of log, and one insertion and removal in the map.
- The events of a stuck association wait in the application's memory too, up to its receive window. That is where a kernel would keep them.
  Holding them back at the gateway would need credit for each association, and a way to skip them in the queue.
- A node that rejoins reuses what is aside, but only in ranges from which nothing has been released meanwhile.

## A wrong guess

We first meant to move the cursor only when the application commits. But an application whose only busy association is stuck never commits. The
gateway would stop at 65,536 deliveries, and a message for any other association would never come. The library now moves the cursor by itself.
