# A lowered receive limit made peers abort

Review: new. Found by a tester. Status: mended.

**How it showed.** The application was 40 MB behind, and a `reload` set `receive_memory` to 16 MiB, or `peer_receive_memory` to 4 MiB. The first peer aborted 3.6 s later, and dozens followed.

**Cause.** The reserve for window probes was counted from the new limit, so it was spent from the start. No probe was taken, and usrsctp gives up at the 30th send of a chunk.

**Fix.** The windows follow the new limit at once. The reserve is counted from what was held, and comes down as that is read (`ReceiveMemory::Review`).
A successor does not know the former limit. It does the same where unread messages exceed a limit and its whole reserve.

**Test.** `LoweredLimit.*`, with usrsctp: the node's limit, each peer's, and a successor's.

**Cost.** Until the backlog is read, memory can grow by a reserve beyond what was held, and by another after each takeover.

**Limit.** The windows stay closed, so an application that stays away [still costs associations](bug-full-memory-costs-associations.md) in the end. A successor that holds less than a whole reserve beyond the limit takes that for memory that has filled up. With 24 MiB held and a limit of 20, all 48 peers abort within 10 s (`LoweredLimit.KnownBug...`).

Attacked: a successor took no probes from a few large peers, each of which held a little more than its half of the new limit. An overdrawn node now shows that their limits were lowered too: `*OfAFewLargePeers`.

Attacked: with 40 MB held and a limit of 8 or 12 MiB, a kill, a switchover, and a power cut followed by a switchover lost no association.

**How it ended.** The primary's heartbeats say that it is overdrawn, and a successor that hears that, has other limits or comes from a WAL counts the reserve from what it holds (`LoweredLimit.SuccessorThatHoldsAFifthTooMuchEndsNoAssociation`).
