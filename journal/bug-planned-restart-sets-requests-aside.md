# A planned restart once set two open Diameter requests aside

Found by `make test`, beside other work. Status: open, and untraced.

**How it showed.** In `test_the_open_requests_and_no_others_reach_the_successor_marked_as_repeats[stop]`, the first `hitless exec` set its two open requests aside as `in_doubt` when it stopped. The successor should have been given them again. Nothing was lost.

**What was tried.** 296 more runs of that case, six or twelve at a time on three or four cores, all passed.

**What is known.** `Receipts::BeforeCommit` does that for a request that an effect has exposed, or whose association is ending. The program has no effects but its standard output, the log names no unseen ones, and the successor inherited the association.
So we suspect that the program's death was taken for a close for one commit, or that something counted as an effect after the hand-over.
