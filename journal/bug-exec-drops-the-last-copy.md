# When the pair lost its state, `hitless exec` threw away messages of which it had the last copy

Review: new. Found by a tester. Status: partly mended.

**How it showed.** A program was 3,000 messages behind when the standby died, and then the primary with its disk. It read the 278 that its socket held, and then `ECONNRESET`.
The sidecar had all the others, and no machine had a spool. Nothing counted them.

**Cause.** At the next `Resumed` the sidecar dropped the backlog as it does for a twin, whose successor gets it from the gateway.

**Fix.** The associations of a lost lineage stay, like any that have ended, until the program has read their messages. That includes those which it has yet to accept or take up. The gateway is told nothing more about them.

**What is left.** No successor can be given those messages. If the program is stopped or replaced before it has read them, they count as `unread_discarded`. No mend was tried: they would have to be stored outside the gateway, with their associations.

**Tests.** `tests/exec_pair/test_last_copy.py`, and the mutant `exec-drops-the-last-copy`. `test_a_successor_gets_the_backlog*` is expected to fail.

**Cost.** A spool may have more messages that the program has read too. So may a twin that had taken over unheard of.

Attacked: three stalled readers, of both styles, each with 1,500 messages unread when the state was lost, and a peer that came back from the same port. Each read all once and in order.
