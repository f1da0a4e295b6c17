# `hitless exec`: an association that had ended swallowed sends, or killed each successor

**Found by** the outside test of the connectors. In each case a peer had sent a last message and shut down while no program ran.

| program | what happened | fix |
| --- | --- | --- |
| sends once on a one-to-many socket, and exits | Five of five runs ended with the status 0, and sent nothing. | The socket takes the ended association for its messages, and the peer is dialled. |
| connects, greets, and gives up if that fails | Twelve of twelve successors died, and none dialled. | If a program ends after such a send was refused, and has never received, the messages are set aside. |

**Cause.** A connect was given the ended association, so that its messages could be read. That assumed a program which reads first.

We considered accepting the greeting, and holding the end back until the messages were read. A client that never reads would then have sent into nothing for ever.

**What is left.** One such successor still fails.

**Tests.** `test_a_send_to_the_peer_of_an_ended_association_dials_it` and `test_an_ended_association_fails_only_one_successor_that_greets_first`.
