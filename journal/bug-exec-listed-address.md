# Under `hitless exec`, one peer's answers went to another that listed the same address

Review: new. Found by a tester. Status: mended.

**How it showed.** Two peers on one SCTP port each listed their host's `172.17.0.1`. A one-to-many echo server sent the first one's answers to the second, and never read the second's messages.
A peer could bring that about by listing another's address. A successor's `connect` could be given that peer's association too.

**Cause.** The sidecar took two associations for one peer's if they had any address in common. But only the address of the handshake, and one that was dialled, are proven (RFC 9260, 5.4).

**Fix.** Two associations are one peer's if one restarts the other, or if each lists the address of the other's handshake. No peer can bring that about alone.
An address that is only listed stops meaning its association once another peer on that port has as good a claim: `exec/sidecar/address_claims.h`. That lasts after the other has gone, so a late answer is safe too.

**The second fix.** That still guessed while there was no rival: a peer got what was sent to an absent one whose address it had listed, as on Linux (RFC 5062, 2). And an ended association kept an address from a newcomer that really had it.
The gateway knows more, since it sends a heartbeat with a nonce to each listed address. The sidecar now asks it (`exec/sidecar/inspection.h`). An address at which the peer has answered means that peer, whoever had it before.
A `sendto` to one at which it has not fails with `EADDRNOTAVAIL`, and is logged. In an association's first second the call waits for that answer. A successor's `connect` is not given such an association.

To dial the address instead would serve the absent peer. But a multihomed peer whose path has been down from the start looks the same, and would take that INIT for a restart once the path came up. So it is refused, unless another peer has proven the address.

**Tests.** `tests/exec_pair/test_listed_addresses.py`.

**Cost.** A `sendto` to an address that two peers only list opens a new association, or fails.

Before the second fix: an association that had ended, with messages unread, still took an address from a peer that came later, and what was sent there did not arrive. It no longer does if it had only listed that address: `*from_a_newcomer*`.
Its own address it kept. To give that up was tried, and a tester then saw the answer to its unread request go to the newcomer (`*answer_to_an_aborted_peer*`).
A successor that inherits both still took the address away. It is not told whether they were ever up together, and if they were, the ended one's answers must not go to the other.

Attacked: no answer to an aborted peer's unread request went to a newcomer in 18 cases, with multihomed peers, two newcomers, the peer's return, and a successor after a stop or a kill.
