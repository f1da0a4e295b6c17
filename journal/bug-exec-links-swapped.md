# A successor was given its links to one peer swapped

**Decision.** A `connect` from an unbound port is given an inherited association only if that was the program's only such link to its peer.
Once a program has had two at a time, all are marked. A successor shuts those down, sets their unread messages aside, dials anew, and logs that the ports should be bound.
That costs the calls on such links at each succession, also where they are alike, or one was only renewed before the old one had ended. `tests/exec_pair/test_links.py` has the cases.

A program that has only ever asked for one link looks like one that has no other. If its successor asks first for another, it is given that association.

A successor at first passed the mark on to its new link. So one overlap cost a single link at every later restart, as the outside test of this change found.

An outside tester found the bug. The rest is the first fix, which matched links by their order and is gone.

**How it showed.** A program had six links to one peer address and port. Its twin wrote each link's data on another's association. It was also given a link for which it had not bound the port, and the `connect` that had then failed.

**Cause.** A `connect` from a port that the program had not chosen took the oldest association with that peer. But the calls that had waited for the twin's turn were taken in random order, and a link that has been opened anew is the youngest, whichever it is.

**That fix.** Each link has a rank in its checkpoint: the lowest that no other link to that peer had at its `connect`. A successor counts in the same way, and takes the association of that rank, or else the oldest. Ranks count only if several links are up, and those that the program has not ended have them without a gap. Calls that wait are taken in their order.

**What is left.** Ranks differ if threads race to connect, if two links were down together and came back in the other order, if an earlier link is down at the succession or only one is up, or if only some links were opened anew before their old association had ended. Nothing else in a `connect` says which link it is for, so no rule can tell.
To abort all such links instead would drop the calls of every program whose links are alike. A program that binds its ports is safe.

**Why we took it for a limit.** Take two programs that make the same two `connect` calls, one of which means them the other way round after a restart. The sidecar sees the same calls from both, so whichever it does is wrong for one.

**Cost.** Two bytes in a checkpoint, which a second link and one from a bound port now always have. Each `connect` looks at all associations once more.

Attacked: a program that opens a link anew before it ends the old one got swapped links, or never read the old one's last messages. Hence the rule of the gap: the case `each-renewed`, and `test_a_successor_reads_the_unread*`.
Attacked again: that rule swapped the others if the peer had ended the last link. It no longer does while two are up: `test_links_are_not_swapped*`. With one up, the case looks the same as a single link that was renewed, so age decides.

**An attempt that failed.** A link that the peer has ended still shifts all later ones. 86587bbf took a gap in the ranks for a link that is down, unless the youngest link's checkpoint noted that the program had left it.
A tester showed that this gave wrong or missing links where age had been right, so it was undone. Three such cases were reproduced:
each link was renewed and the peer ended the old one; the youngest link was closed, and its note with it (both `test_a_gap_in_the_ranks*`); the successor asked only for the links that were still up.

Attacked: the undoing is whole. The code that ranks and claims links is as it was before 86587bbf.
