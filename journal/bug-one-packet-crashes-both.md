# A bug that a packet reaches cost both machines

Review: X1. Found by an outside review. Status: partly mended.

**How it showed.** [Four packets](bug-crash-after-an-address-is-deleted.md) broke an assertion in the primary, and then in the survivor, which runs the same code.

**Fix.** While an association reads a packet or is flushed, a failed assertion throws. The association's volatile state and its half-built packet are thrown away, and it ends as one of which messages may be missing (`engine_fault`).
A handshake that reads a packet is treated alike: the packet is dropped, and its association ends if it has one. Packets without one count together as one peer.
Either has changed the store only by whole facts. An assertion in the store, the log or the gate still ends the process. So does a fault that strikes a second peer, if a standby can take over: it may be the process's own, and would otherwise abort every association where a crash aborts none.
Only the daemon contains faults: the simulator, the fuzzers and the hostile peers still crash.

**Test.** `Containment.*`.

**Cost.** Such an assertion now ends its association, where a takeover might have hidden one that fails only once. One more virtual call for each fact.

**Still open.** A memory error, or an assertion in the store, in closing or waking an association, or in a dial's timer, still takes both: `Containment.KnownBugMemoryErrorInOneAssociationEndsOnlyThatOne`.

**Not taken.** The death notice could name the association that was in hand, for the successor to abort. But the peer would only open another and crash the survivor, and an innocent association would pay for any crash, against promise 3.

Attacked: 59,723 faults were thrown at assertions, facts and packets, in 3,000 games of the hostile peers under ASan. The copies stayed equal, and the bystander lived. But a fault of the whole process would have aborted every association, hence the rule of the second peer.
Faults as a dial completes and as a peer restarts held too, and are now among `Containment.*`.
