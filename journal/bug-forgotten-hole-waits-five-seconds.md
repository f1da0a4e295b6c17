# One fault could make a hole that waited for 5 s

Review: new. Found by the check of the promises. Status: mended.

**How it showed.** In `threads` seed 192401 the standby's loop hung. A carrier peer sent one chunk there, resent its neighbours, and never resent that one. Its stream waited 5.2 s. Nothing was lost.
In all, 4 of 25 such faults stalled for over 4 s, against none of 10 with c223497.

**Cause.** By the wire, it is a hole that [usrsctp has forgotten](forgotten-holes.md). We cured that by hiding the gap blocks, but only after 5 s.

**Fix.** `HoleWatch` also hides them for half a second, from 1.25 s after the hole appeared. A peer whose RTO.Max is up to 0.4 s has a timeout in that spell, and counts again.
One with RFC 9260's timers has its own timeouts before and after it, at 1 s and 2 s, so they find the gap blocks in place.

**Tests.** `RealUsrsctp.PeerThatSendsOnPastAForgottenHole*` and `Receive.GapBlocksAreHiddenBriefly*`. Two tests that list every SACK now expect those of the spell.
In the rig, `threads` 192401 and 192403 with 34 such hangs waited 0.5 s at worst. But so did a run of 14 without this fix, so only those tests show the cure.

**What failed.** [Hiding them from 2 s on](bug-hidden-gap-blocks.md) held up peers with RFC 9260's timers for longer. The drill that showed that passes with the brief spell on four seeds, with worst waits of 2.34 to 2.44 s.

**Cost.** A hole that lasts 1.25 s draws two more SACKs, and the peer sees us renege for half a second. `neglected_holes` counts that too.

**Limit.** A peer with longer timers that forgets a hole still waits 5 s. So does any peer whose timeout misses the spell, as when our SACK is lost.

Attacked: in the rig, peers with quick failover and RFC 9260's timers waited as long with the brief spell as without: 2.1 s after one power cut, and 10 to 11 s after faults in quick succession.

## Peers with longer timers

**Fix.** After the brief spell, usrsctp's SACKs go on leaving out the newest chunk. Its timer then runs on from 1.25 s, and one chunk cannot fill its window. That ends if the timeout brings only a duplicate. `ForgottenHole.*` are the tests.

**What failed.** To provoke a fast retransmission, we reneged and acknowledged again three times in one packet. The library resent nothing; it seems to count no miss for a chunk that it had seen acknowledged before.

**Left.** A needless timeout moves chunks to another address of ours, so nothing is left out while the mate's is dead. A timeout of over 1.7 s also still passes the 3 s.
