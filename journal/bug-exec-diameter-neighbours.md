# A planned restart ended freeDiameterd's link to another freeDiameterd

*Since 3.0.0 only a relay, or a program with `--on-succession keep`, keeps its Origin-State-Id: see [the Reset](exec-reset.md).*

Found by the outside test of `hitless exec`, in two ways.

**The election.** Each had the other in `ConnectPeer`, and the neighbour had dialled. The successor dialled before it had been replayed the neighbour's capabilities request, and the election of RFC 6733, 5.6.4 ended the inherited association.
Now a `connect` to a host waits, for 0.5 s at most, while a Diameter association that this host opened still awaits its replay. It is refused if the program has by then accepted that association and withholds its answer, as the RFC's state machine does until it knows how its dial has gone. The program then takes the replayed one.

A first fix refused every such `connect` at once. The outside test of that fix showed a proxy that dials a server on a client's host before it accepts, and exits if it cannot: no successor of it ever served.

**The state.** The successor had a new Origin-State-Id, and the neighbour closed the link at the next watchdog. Now the checkpoint keeps the one from the capabilities exchange, and a successor's watchdogs and their answers bear it on that association.
All other messages keep the successor's own, so a server still learns that the sessions' state is gone. A link that was opened under 2.0.0 has no state on record, and is closed once.

**Tests.** `test_a_diameter_successor_cannot_dial*` and `test_a_diameter_successors_watchdogs*`. Both fail on c1eee994.

**Cost.** A second Diameter node on the same host, to which the predecessor had no link, is dialled up to 0.5 s later. A restart with such an election takes 0.5 s longer.
