# An application that is gone

Once neither gateway has heard an application for `absent_after_ms`, the primary shuts its associations down and refuses new ones. For NGAP and S1AP that is 4 s by default, and other protocols wait as before.
The clock runs on both machines, and only while the silence cannot be the pair's own fault.

## The problem

One of a gNB's two AMFs was killed behind the pair. The pair kept acknowledging, and 0 of 6 subscribers registered in 75 s beside a healthy AMF. `--close-on-exit` cannot act when the application's machine dies.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| What does an association carry? | NGAP or S1AP if every payload protocol so far, but zero, says so. The TCB keeps that. Every copy derives it from the facts, and a snapshot appends it. Without one, the server's port. | The first message alone closed an association of our own rig, which varies the identifier. The port alone misses an AMF elsewhere, and hits another protocol on 38412. The messages alone miss programs that leave the identifier zero. Either port would hit clients whose random port is 38412. Memory of the primary's alone would forget an idle association at a takeover. |
| Which handshakes are refused? | Those to a well-known port, or to one where an association has been closed in this absence. Any other is closed at its first message. | To refuse all would change the application's other protocols. |
| Who is present? | Any instance that either gateway hears. | The owner alone: a twin's takeover, or a primary that has lost the way, would then count. |
| Where does the clock run? | On both machines. | On the primary: after a takeover it would stand at zero, stopped, and accept peers again. |
| When does it stop? | While the mate is not heard both ways on the management network, or this node is paused or does not read. | While the mate is not alive: a failed management switch would then end calls. |
| A planned restart? | 60 s more after `Finish`. A library of 2.0.1 shows that by coming to rest. | Never: a planned stop looks the same, and would be a black hole for good. Any orderly close: `hitless exec` closes in order after its program's crash too. |
| A peer that does not read? | It is aborted after 4 s without progress. | To wait: a SHUTDOWN follows the accepted sends, so that peer would never be told. |

The price of promise 3 is that a lone primary gives no application up, for as long as its mate is away.
