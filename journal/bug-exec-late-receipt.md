# A late `hitless_done` finished a successor's message

Found by the outside test of the connectors (connectors-13).

**How it showed.** A program passed each read's name to its store, which sent it back when it was done. After a kill those names reached the successor, and a second kill lost all ten of its unfinished messages.

**Cause.** The names counted from 1 in every run.

**Fix.** Each run begins at one of 2^32 random numbers, 2^20 apart, which a double still holds. Two runs of a billion reads overlap once in two million.

**Cost.** None.

**Test.** `test_a_late_receipt_for_a_predecessors_read_finishes_none_of_the_successors`.
