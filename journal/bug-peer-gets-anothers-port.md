# A peer was given another's source port, or was denied its own

Found by the outside test of the proxy: proxy-2, proxy-6, B4.

**How it showed.** An ASP on port 40002 was given 40001 while that one's owner was away, and got its DATA. An ASP that gained an address was locked out. A new listener on a peer's port would have made every backend seem to refuse.

**Cause.** A high port was taken for ephemeral, and any idle entry of the host would do. An entry belonged to one exact list of addresses. A port was checked only when it was assigned.

**Fix.** A peer gets its own port whenever that is free, and never another's entry. An idle entry is the same peer's if it has the handshake's address, or only addresses that the peer lists. A port that can no longer be used is replaced at the next dial.

**Test.** `Porting.*`, `Bridges.PeerWhosePortGoesToAListenerGetsAnother`.

**Cost.** A peer on ephemeral ports now has another source port at each visit, as it would without the proxy.
