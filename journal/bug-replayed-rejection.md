# A successor replayed an old rejection, and ended the association

**Found by** the simulator's class `walls`.

**Cause.** A heartbeat overtook our COOKIE ACK, and drew an ABORT. The primary rightly counted that against the new path alone. Its successor replayed the packet when the path had worked, and so took it for the peer's own word.

**Fix.** A replayed rejection ends no association that is up. If the peer has really forgotten it, the successor's own packets draw another.

**Test.** `Nat.RejectionThatASuccessorReplaysEndsNothing`.
