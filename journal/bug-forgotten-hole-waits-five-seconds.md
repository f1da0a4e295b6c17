# One fault can make a hole that waits for 5 s

Review: new, found by `make promises`. Status: open.

**How it shows.** In `threads` seed 192401 the standby's loop hung. A carrier peer sent one chunk there, resent its neighbours, and never resent that one. Its stream waited 5.2 s. Nothing was lost.
In all, 4 of 25 such faults stalled for over 4 s, against none of 10 with c223497, so it may be a regression.

**Cause.** By the wire, it is a hole that [usrsctp has forgotten](forgotten-holes.md). We cure that by hiding the gap blocks, but only after 5 s.

**What failed.** [Hiding them after 2 s](bug-hidden-gap-blocks.md) held up peers with RFC 9260's timers for longer.

**Left to try.** A wait of under 3 s for a peer that goes on sending new DATA past the hole.

**Test.** `test_promises_are_kept[threads-192401]`, by chance.
