# A successor tells its peers that its state is gone

## The problem

A trial with Open5GS 2.8 and UERANSIM 3.4 showed that the replay of NG Setup hid an AMF's restart. The old UEs still believed themselves connected 70 s later, and the new AMF gave
their identifiers 1, 2 and 3 to other subscribers. A restarted MME ignored its eNB for 100 s, since S1 Setup was not replayed. The kernel would have ended both associations, so we did worse than no gateway.

## The rule

A peer is told by the mildest means that its protocol has: a Reset, a new Origin-State-Id, or else the end of the association. `--on-succession keep` is for a program that has lost nothing.

| question | options | choice |
| --- | --- | --- |
| Which messages are from before the Reset? | Those that came before its acknowledgement, or those with a lower TSN. | The TSN. The acknowledgement is on stream 0, and passes a UE's message whose packet was lost. |
| What becomes of them? | Give them, list them, or only retain them. | Only retain them. To give or feed one back is the very harm, and the Reset has told the peer that it is void. Even an Initial UE Message is void, since the node may use its identifier again. |
| A succession during a Reset | Shut the association down, or count. | The checkpoint counts the open Resets, with the TSN of the last acknowledgement, so that one which is delivered again counts once. A successor waits for one more than that. |
| The program is the radio node. | Let its new Setup through, or send a Reset. | A Reset, and the replayed Setup Response waits for the acknowledgement. Otherwise the Reset could end the first new UE's connection. |
| A node's further associations | One Reset, or one on each. | One on each, since TSNs of two associations cannot be compared. |

## A wrong guess: every gNB answers a Reset

The first design shut an association down if no acknowledgement came in 3 s. It was dropped before it was built, on reading UERANSIM: that has no code for NG Reset, and never dials an AMF again.
So it would have lost its only AMF for good, as it does on the kernel, where 2.0.1 at least served new UEs. To end the wait and pass all would bring the swapped identifiers back.

Now such a node keeps its association. Only connections whose Initial UE Message the successor has read count, and a message on any other is answered with a UE Context Release Command.
Its old UEs so learn of the restart only when they next send, and handovers to it fail. A node that answers has neither limit.

## With the real programs

Open5GS 2.8.0 (5a4a14e) and UERANSIM 3.4.0, both unchanged, with the gNB on Linux's SCTP. Three UEs were registered when the AMF was killed. A second later three more started, and the old ones sent a deregistration, after which they register again.

| what is killed | what follows | when they are registered |
| --- | --- | --- |
| the AMF, with a cold twin | The Reset leaves after 0.07 s, and is ignored. 3 s later the old UEs are released. | All six, 3.3, 3.4 and 3.4 s after the kill in three runs. Nothing was set aside. |
| the AMF and its sidecar, beside a second AMF | The gateway shuts the association down after 4.0 to 4.1 s (`absent_after_ms`). | New UEs that began 5 s after the kill: 0.1 s later, at the other AMF. |
| the same | | **New UEs that began 1 s after the kill: 27 s after it.** Their requests went to the dead AMF, and a UE tries again only after T3510 and T3511, which are 25 s. |
| the same | | **The old UEs: not within 35 s.** UERANSIM keeps their connections to the AMF that it has removed, and logs "AMF context not found". Its code does so at any end of an association. |

So a pool serves again after 4 s, but a twin serves sooner and loses no request. A first run with the pool showed nothing, since it killed the AMF that the gNB had not chosen.

With the gNB under `hitless exec` instead, and killed, Open5GS took our Reset, dropped its three UE connections and acknowledged it. The successor was set up 0.09 s after the kill, and three new UEs registered.

Wireshark 4.0 decodes each message that we make, of both protocols. No real eNB or MME was run.

## Other losses of the same kind

| what was hidden | how we knew | now |
| --- | --- | --- |
| An AMF's Overload Start outlasts a Reset, and its successor would never send the Stop. | By reading TS 38.413. | The Stop follows the Reset. |
| A successor serves another GUAMI, slice or tracking area, and its Setup message was kept from the peer. | By reading. | The checkpoint has a checksum of those elements, and a difference shuts the association down. A name or a capacity may differ. |
| A Diameter successor's watchdogs bore its predecessor's Origin-State-Id, which is how a peer learns that sessions are gone (RFC 6733, 8.16). | It was [our own choice](bug-exec-diameter-neighbours.md). | Only a relay's do, which has no sessions. freeDiameter ends a link at such a watchdog, but sends watchdogs only when the link is idle. To close at once would leave the open requests unanswered. |
| An ASP's association ended while no STP ran. Its destination was not announced as unavailable. | With osmo-stp: another ASP got no DUNA, not even for its DATA, until it asked with a DAUD. | An ended association is replayed too, so the successor sees the ASP go. |
| The calls and connections above M3UA | By reading. | Nothing: ISUP and BSSAP send their own resets when they start, and those are DATA to us. |

SUA could share most of M3UA's replay, but its connections and routing keys differ, and M2PA needs its sequence numbers. Both are closed instead.

**Tests.** `tests/exec_pair/test_resets.py`, `tests/exec/reset_test.cc` and `test_an_asp_learns_of_a_destination*`.
