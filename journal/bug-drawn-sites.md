# What sites drawn at random showed of the verdict

`hitless-sim --class sites` draws listeners, transports, floating addresses, NATs and firewall rules, and crashes a machine whenever both say "protected". It found two false "protected" and four false "unprotected", which are mended.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The standby dropped a floating address's packets from one peer. When that peer's association ended, the pair said "protected" at once. A crash stalled the next association for 6.8 s. | `way-in` looked only at peers that had an association. | The failure is the peer's, and stands for the 10 s that other evidence does. | `FloatingAddressThatTheStandbyDrops.*` |
| The holder of a floating address had always dropped one peer's packets. That peer opened an association during a trial, was then not served, and passed for away. | The search for a lost peer began only after an answered probe. | The handshake counts as an answer. | seed 4233 |
| A sound pair said that a network was down, after its only peer had dialled anew on the other. | A way that only the earlier association had used was the witness. | A dead way counts only if an association has had it confirmed for a second. | seeds 1876 and 2620 |
| A sound pair failed `way-in`, at times for good. A peer that takes one address had dialled anew on the other network. | The trial waited for an answer on a way that only an earlier association had used. And one failed trial made every later untested way count as failed. | Only the ways of the association in hand count. The flag for the last trial no longer decides the result. | the class |
| With such a peer, a sound pair said that a network was down. | It is probed from the mate's address, which was taken for a network of its own, with that peer as its only witness. | A network is named by this machine's own address on it. | the class |
| A sound primary gave way, as it tested a new peer for a wall. | It took the standby's address back just as the standby announced it again, so the peers sent to a machine that had let go. A real host repeats its announcements, which shortens that. | The primary announces once more when the standby has let go. | the class |

Two dials to one port of a peer now have evidence of their own (`TwoDialsOfOnePeer.*`), as a rule may name our port.

**A first attempt** at the second row took a way for dead if our own probes failed on it. But those are excused during a loan, so the way had no outcome just when it mattered.

**Cost.** After the repair of a filter, a pair whose failed peer has left stays unprotected for up to 10 s. A steering hook is run once more when the primary takes the standby's address.

**What the test leaves out.** A new peer may go untested for 2.5 s, which is the stated age of `some-peers`. Walls are drawn only with adoption, since without it the pair rightly never becomes redundant. A peer that has never had an association stays away during the crash. The rules are there from the start; `verdicts` has faults that begin later.

**Open.** In seed 11372 with `--shards`, one of 2,000, a machine that has just returned is blamed for some peers though nothing is wrong. That site has connection tracking on the gateways, and peers with RFC 9260's timers behind a firewall. It is untraced.

**A lead.** A peer that has both addresses, takes only the standby's, and that the standby's firewall has never let an answer out to, passes for away. It can open an association while the primary has borrowed that address, and then loses it.
