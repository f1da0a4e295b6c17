# The pair holds what is set aside

**Decision.** Each application has a second mailbox, `NAME/aside`, which nobody attaches to. `hitless exec`, the operator and the limit on deliveries all put messages there, and `hitless mailbox` works on it.
The sidecar's file is only where messages wait while no gateway takes them.

## The problem

[The first design](exec-set-aside.md) kept them in one file on the successor's machine. One dead disk lost SACKed messages, only the twin on that machine could feed them back, and no gateway's metric showed them.
An application of the library had nothing: a message that crashed it crashed every successor.

## Where

Only the last was built.

| option | why not, or why |
| --- | --- |
| Marked, in the application's own mailbox | It holds its association's window, and outlives the association that names it. |
| A table with facts of its own | The snapshot, the rejoin, the spools and both followers would each need to learn it, and a mate of 1.0.0 could not follow. |
| A spool for each batch | A spool reaches the second disk up to a second later, and is read in its order. A parked request must be safe before its commit, and be withdrawn alone. |
| **A second mailbox, with each item as a failed send** | `Returned`, `Offered` and `Committed` add and remove any one. Replication, the WAL, the rejoin and spools needed no change. The price is two fields of a send that mean something else. |

Only feeding back has a new fact, and is refused beside a mate of 1.0.0. The message gets a new name, since a spool orders an association's messages by their TSNs, and it may be another association by now.

## How a sidecar asks

The request has no number among the mailbox's requests, because a twin that has the last copy of a backlog may not be the owner of the next lineage. It is the same when repeated, so the library sends it to each new primary ahead of its commits.

## The limit on deliveries

An instance takes a batch, so its crash blames no message. After all but the last of `max_deliveries` ownerships have ended before the same oldest message, the gateway delivers one at a time. That needs nothing of the library.
An instance that lives for a second with an uncommitted message ends that trial, or one that commits seldom would starve.

We meant to turn it on by default. But an instance that attaches and then fails for want of its database looks the same as one that its first message kills. A loop of those would take good messages out of their streams, as fast as it restarts.
`hitless exec` knows what its program has read, so its own rule for deadly messages is always on.

## What is left

After a loss of the state the messages are in a spool of their own, and the operator imports them. They count against `receive_memory`, up to an eighth of it for each application.
