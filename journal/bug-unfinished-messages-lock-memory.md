# Unfinished large messages locked the receive memory for ever

Review: B21. Found by an outside review. Status: mended.

**How it showed.** One usrsctp peer sent 46 messages of 1 MB on 33 associations, under a `peer_receive_memory` of 4 MiB. Five or six arrived. If the node's budget was the one, every INIT was refused too.

**Cause.** We never renege, so only a whole message frees memory. The budget and its reserve were given out chunk by chunk to everybody, until no message could be finished.

**Fix.** `ReceiveMemory` keeps half of the reserve back, and lends it a whole message's worth at a time, to associations that queue for it ([the rules](../src/sctp/README.md#when-memory-is-short)).
A borrower takes only the next chunks in order, and ends up holding no more than before, so a next loan is always possible once the message is read. Loans are not facts: a successor lends anew.
Earlier windows are now honoured only for an eighth of the reserve, so that the probes of those who wait can be taken. usrsctp aborts otherwise.

**Tests.** `ReassemblyMemory.*`. In the drill above all 46 arrive with no ABORT, under limits of 4 MiB and 64 KiB for the peer and of 1 MiB for the node.

**Cost.** Under such limits the messages pass one after another: the last waited 8 to 15 s, at a round trip of 20 ms. A borrower that needs more than five minutes for one message while others wait is aborted.
So is one that stalls on purpose, but under a node's budget of a few MiB it holds up other peers' large messages until then. A successor may exceed the reserve by what its predecessor had lent.

**Attempts that failed.**
- Not counting an association's own fragments against it: the drill took 58 s, and lost an association.
- Loans alone. Each association had been offered all of the free memory, so most chunks of the first burst were refused, and the peer's congestion windows collapsed: one message a second. Each is now offered its share.
- Honouring a loan's window after the loan. The start of the next message then ate the room for probes, and left holes.

Attacked: 349 random games with up to 31 associations, limits from 64 KiB, loss, reordering, a reader that pauses and takeovers, by senders that forget what a gap block has covered (`ReassemblyChaos.*` is a small form).
Nothing locked and nothing was reneged on. One game, with 596 takeovers, was still unfinished after ten minutes. But a long queue for loans [still costs usrsctp associations](bug-full-memory-costs-associations.md).
