# A planned restart ended freeDiameterd's link to another freeDiameterd

Found by the outside test of `hitless exec`, in two ways.

**The election.** Each had the other in `ConnectPeer`, and the neighbour had dialled. The successor dialled before it had been replayed the neighbour's capabilities request, and the election of RFC 6733, 5.6.4 ended the inherited association.
Now a `connect` to a host is refused while a Diameter association that this host opened still waits for its replay. The program then takes the replayed one. To hold the `connect` would not do, since the RFC's state machine waits for its outcome before it answers.

**The state.** The successor had a new Origin-State-Id, and the neighbour closed the link at the next watchdog. Now the checkpoint keeps the one from the capabilities exchange, and a successor's watchdogs and their answers bear it on that association.
All other messages keep the successor's own, so a server still learns that the sessions' state is gone. A link that was opened under 2.0.0 has no state on record, and is closed once.

**Tests.** `test_a_diameter_successor_cannot_dial*` and `test_a_diameter_successors_watchdogs*`. Both fail on c1eee994.

**Cost.** A second Diameter node on the same host, to which the predecessor had no link, is dialled one retry later.
