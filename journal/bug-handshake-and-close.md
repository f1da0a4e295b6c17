# Wrong answers in the handshake and the close

Review: B72. Found by an outside review. Status: partly mended.

| how it showed | cause | fix |
| --- | --- | --- |
| A successor aborted a heartbeat that had overtaken its COOKIE ECHO. | The tags lately offered died with the primary. | For 10 s a successor aborts no lone heartbeat, unless it has a tombstone. |
| A successor dialled a peer that was connected, and had deleted the dialled address. | The dialer looked only at present addresses. | The table also finds an association by the address that it began with. |
| With short timers, our close aborted a peer that was probing our window. | Each SHUTDOWN counted as unanswered, though no answer was due. | Heartbeats go on while our window is closed, and their answers clear the count. |
| A repeated COOKIE ECHO of an association that we had aborted got no answer. | A used cookie was only dropped. | It gets an ABORT, after the barrier. |
| Of two ASCONFs in a repeated packet, only the second was answered. | Only the last answer was kept. | The store keeps the answers of the whole packet, so a successor has them too. |
| The successor of a cold start did not [renew a dial's first association](twins-after-a-loss.md#dialling-a-peer-that-remembers). | Only the primary knew which dials were still to come up. | That is a fact (`Store::leftovers`). |

**Tests.** `HandshakeGaps.*` and `ClosingWithASlowReader.*`. None was tried against a real stack.

**Cost.** For 10 s after a change of primary, a stranger's lone heartbeat gets no ABORT. Two facts have a further field, which an earlier version ignores: as a successor it behaves as before.

**A pair's very first start** did not renew a dial's first association, though the pair may be replacing an endpoint that the peer still has one with. To abort every first dial would show each new installation a failure.
So a peer whose cookie is usrsctp's is first asked whether it has an association, for up to 0.3 s, and only one that does not deny it is dialled anew: `FirstDial.*`. A firewall that drops the question costs that one needless renewal. A successor does not ask.
To renew always would show every new installation's peers an ABORT. `hitless reset` ends such an association, and it is dialled anew.

**Failed attempt.** Each first dial asked its peer with the heartbeat of `Initiator::AskIfVacant`, and renewed the association if 16 INITs were answered and no question. That cured a real usrsctp peer, and was undone, because a tester broke it in plain use.
Behind Linux's stateful firewall every first dial took 57 s and was then aborted, and a peer that was dialling too had its sound association aborted. A peer that never answers strangers cannot be told from one with a leftover.

Attacked: the rows of the ASCONFs and the cold start were read, also for a snapshot that meets a renewal. `hostile_peers` passed 80,000 new seeds.
