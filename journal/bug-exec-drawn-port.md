# A port that was drawn by chance swapped two links

Seen once in `make test` (K11), and traced by the outside test of `hitless exec` (exec-6).

**How it showed.** A successor wrote on the association of another of its predecessor's unbound links. With 3,000 links it took one to ten successions.

**Cause.** An unbound socket is given a random port. If an inherited association had that port, the socket counted as bound to it, so the rule for [links that nothing tells apart](bug-exec-links-swapped.md) passed it over. A listening socket with a drawn port could take a stranger's association likewise.

**Fix.** `AssociationTable::IsOnPortOf` is the one test. A drawn port names an inherited association only if this same program had it on that port before it was last deposed.

**Rejected.** To draw no port that is in use: a waiting twin draws before it knows the associations.

**Cost.** None.

**Test.** `test_a_port_that_is_drawn_by_chance_does_not_name_a_link` draws until the chance has come.
