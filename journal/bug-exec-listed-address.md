# Under `hitless exec`, one peer's answers went to another that listed the same address

Review: new. Found by a tester. Status: partly mended.

**How it showed.** Two peers on one SCTP port each listed their host's `172.17.0.1`. A one-to-many echo server sent the first one's answers to the second, and never read the second's messages.
A peer could bring that about by listing another's address. A successor's `connect` could be given that peer's association too.

**Cause.** The sidecar took two associations for one peer's if they had any address in common. But only the address of the handshake, and one that was dialled, are proven (RFC 9260, 5.4).

**Fix.** Two associations are one peer's if one restarts the other, or if each lists the address of the other's handshake. No peer can bring that about alone.
An address that is only listed stops meaning its association once another peer on that port has as good a claim: `exec/sidecar/address_claims.h`. That lasts after the other has gone, so a late answer is safe too.

**What is left.** A peer that lists an address gets what is sent there while this `hitless exec` has not seen a rival beside it, as on Linux (RFC 5062, 2). It looks just like a multihomed peer whose path to that address is down,
and whose messages must take the other path. Neither answers a heartbeat there, so even the gateway could not tell them apart.

**Tests.** `tests/exec_pair/test_listed_addresses.py`. `*sent_to_an_absent_peer*` and `*from_a_newcomer[successor-*]` are expected to fail.

**Cost.** A `sendto` to an address that two peers only list opens a new association, or fails.

Attacked: an association that had ended, with messages unread, still took an address from a peer that came later, and what was sent there did not arrive. It no longer does if it had only listed that address: `*from_a_newcomer*`.
Its own address it keeps (`*its own]`, expected to fail). To give that up was tried, and a tester then saw the answer to its unread request go to the newcomer (`*answer_to_an_aborted_peer*`).
A successor that inherits both still takes the address away. It is not told whether they were ever up together, and if they were, the ended one's answers must not go to the other.

Attacked: no answer to an aborted peer's unread request went to a newcomer in 18 cases, with multihomed peers, two newcomers, the peer's return, and a successor after a stop or a kill.
