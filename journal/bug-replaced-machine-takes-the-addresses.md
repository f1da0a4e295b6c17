# A replaced machine took its side's addresses from the living holder

Found by the outside check of the clients' record, and by that of the operator's procedures. Status: partly mended; [the known issues](../docs/known-issues.md) have the rest.

**How it showed.**

1. A spare was the primary. The replaced machine started while the arbiter was down, and that came back empty. Every call dropped.
2. The replaced machine had missed a move of the arbiter. It became a second primary, and traffic stood still.
3. The arbiter died, and the standby was paused for 4 s. Both machines gave up their link and management addresses, and never heard each other again.

**Cause.** An answer without a record counted as proof that the side was the asker's. The standby took the newcomer for its primary's next process, and so did the newcomer itself. A node also counted its mate's silence while it had no address to hear it at.
In the third case, only a lease could renew the addresses, and leases travel between them.

**Fix.** The rules are now in `pair::Tenure`, and use [the search by broadcast](bug-two-primaries.md). Without a record, a machine takes the addresses only after 250 ms in which nobody has said that it uses them, and counts silence from then.
Only the holder's own machine can show that the primary has restarted. The primary and the standby that the record names vouch for each other in their answers.
So a primary offers a side only once it has seen the standby swapped out, and `vacant_after_ms` after it last vouched for it.

**Not chosen.** To wait for the pair to restore the record does not help a machine that asks a former arbiter. To let a named primary keep its addresses for ever would give a side two users after each isolation.

**Tests.** `ReplacedMachine.*`.

**Cost.** A first start with spares takes 250 ms longer. A holder that runs 2.0.0 answers no search, so it is protected only by the comparison of the machines' names.
