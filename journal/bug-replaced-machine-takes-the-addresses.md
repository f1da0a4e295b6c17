# A replaced machine took its side's addresses from the living holder

Found by the outside check of the clients' record, and by that of the operator's procedures. Status: mended.

**How it showed.**

1. A spare was the primary. The replaced machine started while the arbiter was down, and that came back empty. Every call dropped.
2. The replaced machine had missed a move of the arbiter. It became a second primary, and traffic stood still.
3. The arbiter died, and the standby was paused for 4 s. Both machines gave up their link and management addresses, and never heard each other again.
4. After the first fix, an older record still named the replaced machine, and traffic stalled for 6.5 s. If a former arbiter had that record, the machine made a cold start, and both stayed primary.

**Cause.** An answer without a record, or with an old one, counted as proof that the side was the asker's. The standby took the newcomer for its primary's next process, and so did the newcomer itself. A node also counted its mate's silence while it had no address to hear it at.
In the third case, only a lease could renew the addresses, and leases travel between them.

**Fix.** The rules are now in `pair::Tenure`, and use [the search by broadcast](bug-two-primaries.md). Whatever its arbiter says, a machine takes the addresses only after 250 ms in which nobody has claimed them, or once the other side's holder has named it. It counts silence from then, and ends no lineage while its side is contested.
A joining node also adopts any later record that the search shows it, and so learns that it was replaced.
Only the holder's own machine can show that the primary has restarted. The primary and the standby that the record names vouch for each other in their answers.
So a primary offers a side only once it has seen the standby swapped out, and `vacant_after_ms` after it last vouched for it.

**Not chosen.** To wait for the pair to restore the record does not help a machine that asks a former arbiter. To let a named primary keep its addresses for ever would give a side two users after each isolation.

**Tests.** `ReplacedMachine.*`.

**Cost.** With spares, a start while the mate is away takes 250 ms longer to reach the applications. A holder that runs 2.0.0 answers no search, so it is protected only by the comparison of the machines' names.
