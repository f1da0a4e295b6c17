# Wrong answers in the handshake and the close

Review: B72. Found by an outside review. Status: mended.

| how it showed | cause | fix |
| --- | --- | --- |
| A successor aborted a heartbeat that had overtaken its COOKIE ECHO. | The tags lately offered died with the primary. | For 10 s a successor aborts no lone heartbeat, unless it has a tombstone. |
| A successor dialled a peer that was connected, and had deleted the dialled address. | The dialer looked only at present addresses. | The table also finds an association by the address that it began with. |
| With short timers, our close aborted a peer that was probing our window. | Each SHUTDOWN counted as unanswered, though no answer was due. | Heartbeats go on while our window is closed, and their answers clear the count. |
| A repeated COOKIE ECHO of an association that we had aborted got no answer. | A used cookie was only dropped. | It gets an ABORT, after the barrier. |
| Of two ASCONFs in a repeated packet, only the second was answered. | Only the last answer was kept. | The store keeps the answers of the whole packet, so a successor has them too. |
| The successor of a cold start did not [renew a dial's first association](twins-after-a-loss.md#dialling-a-peer-that-remembers). | Only the primary knew which dials were still to come up. | That is a fact (`Store::leftovers`). |
| A pair's very first start did not renew it either, so a usrsctp peer of an endpoint that the pair replaced could stay silent. | That start looks the same whether the pair is new or not. | It asks the peer, as follows. |

**Tests.** `HandshakeGaps.*` and `ClosingWithASlowReader.*`. None but the last was tried against a real stack.

**Cost.** For 10 s after a change of primary, a stranger's lone heartbeat gets no ABORT. Two facts have a further field, which an earlier version ignores: as a successor it behaves as before.

**The first dial.** Before its first COOKIE ECHO, each dial sends the heartbeat of `Initiator::AskIfVacant`, which only a peer without an association answers. If that is not answered, the INIT is repeated with it.
A peer that answers 16 INITs and no question is taken to have a leftover, and its first association is renewed. `FirstDial.*` shows it, and `test_first_start_renews_its_dial*` with real usrsctp.
The first form renewed after three unanswered questions. Loss alone then showed a vacant peer an ABORT (`bare` seed 31).

It costs each first dial a round trip, and the peer sends one ABORT out of the blue. A peer that has a leftover waits one timeout and 15 round trips more.
So does a peer or firewall that never answers strangers, as usrsctp's example servers do. It cannot be told from one with a leftover, and sees its first association aborted and dialled again.
A single gateway that has no WAL makes a first start every time. Only the first primary asks: a dial that first comes up under its successor is not renewed.

Attacked: the rows of the ASCONFs and the cold start were read, also for a snapshot that meets a renewal. `hostile_peers` passed 80,000 new seeds.
