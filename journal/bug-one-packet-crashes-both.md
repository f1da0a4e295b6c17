# A bug that a packet reaches cost both machines

Review: X1. Found by an outside review. Status: partly mended.

**How it showed.** [Four packets](bug-crash-after-an-address-is-deleted.md) broke an assertion in the primary, and then in the survivor, which runs the same code.

**Fix.** While an association reads a packet or is flushed, a failed assertion throws. The association's volatile state and its half-built packet are thrown away, and it ends as one of which messages may be missing (`engine_fault`).
A handshake that reads a packet is treated alike: the packet is dropped, and its association ends if it has one. Packets without one count together as one peer.
Either has changed the store only by whole facts. An assertion within the store, the log or the gate still ends the process. So does a fault that strikes a second peer, if a standby can take over: it may be the process's own, and would otherwise abort every association where a crash aborts none.
Only the daemon contains faults: the simulator, the fuzzers and the hostile peers still crash.

**Test.** `Containment.*`.

**Cost.** Such an assertion now ends its association, where a takeover might have hidden one that fails only once. One more virtual call for each fact.

**Rejected facts and wrong counts.** A fact is now applied before it is logged, so one that the store rejects has changed nothing anywhere. That ends its association, or refuses the connection whose request it was, unless that request has queued sends already.
The count of unread bytes is made again when it falls below zero, or outlasts its messages. Tests and the simulator stop at each of these. `Containment.FactThatTheStoreRejects*` and `GatewaysBug.*` show them.

**Still open.** A memory error, or an assertion amid a change of the store, in closing or waking an association, or in a dial's timer, still takes both: `Containment.KnownBugMemoryErrorInOneAssociationEndsOnlyThatOne`. Two cures fell on paper.

| design | why not |
| --- | --- |
| Turn the signal into an exception | A wild write may have changed a message that has been confirmed. To go on could reveal that. |
| Have the dying process name the association in hand, and the survivor abort it | A fault of one machine's memory would then end a call that a takeover keeps today. To wait for the second crash spares the others nothing, since the peer connects again. |

**Not taken.** The death notice could name the association that was in hand, for the successor to abort. But the peer would only open another and crash the survivor, and an innocent association would pay for any crash, against promise 3.

Attacked: 59,723 faults were thrown at assertions, facts and packets, in 3,000 games of the hostile peers under ASan. The copies stayed equal, and the bystander lived. But a fault of the whole process would have aborted every association, hence the rule of the second peer.
Faults as a dial completes and as a peer restarts held too, and are now among `Containment.*`.

**A search for such a packet** (K30), on d26a6f83 and under ASan and UBSan, found none: 223,000 runs of `fuzz_association` with three fresh seeds, and 2.9 million of `fuzz_packet`. No cure was built.
One more design is worth trying: each crash notes the peer whose packet was in hand, and the pair that resumes from its WALs blocks a peer that both notes name. Two machines' crashes on one peer rule out a fault of one machine's memory. The other calls would still have to outlast that restart.
