# A successor was given its links to one peer swapped

Review: new. Found by a tester. Status: partly mended. What is left cannot be mended.

**How it showed.** A program had six links to one peer address and port. Its twin wrote each link's data on another's association. It was also given a link for which it had not bound the port, and the `connect` that had then failed.

**Cause.** A `connect` from a port that the program had not chosen took the oldest association with that peer. But the calls that had waited for the twin's turn were taken in random order, and a link that has been opened anew is the youngest, whichever it is.

**Fix.** Each link has a rank in its checkpoint: the lowest that no other link to that peer had at its `connect`. A successor counts in the same way, and takes the association of that rank. If that link was down, it opens a new one. Calls that wait are taken in their order.
The oldest association is taken instead if only one is up, or if the program itself has ended a link and left a gap in the ranks, as it does when it opens the new one first. The youngest link's checkpoint notes such a gap.

**What is left cannot be mended.** A `connect` must return an association before the program says anything on it, and in each of these cases two programs make the same calls and need different ones.

| the calls | one program | the other |
| --- | --- | --- |
| Two connects, by a successor or after two links were down together. | It means A, then B. | It means B, then A. So may threads that race. |
| Three connects, and the first link ends. | A is down, and will be opened anew. | The third link has replaced A, and there is no C. |
| Two connects, and the first link ends. | A is down, beside B. | Its only link was renewed. |

In the second row we take the first reading if the peer has ended the link, and go by age if the program has. In the third we take the second reading.
To abort all such links instead would drop the calls of every program whose links are alike. A program that binds its ports is safe.

**Tests.** `test_a_twin_does_not_swap_its_links_to_one_peer`, whose case `reordered` is expected to fail, and `test_a_link_that_the_peer_has_ended*`.

**Cost.** Up to five bytes in a checkpoint, which a second link and one from a bound port now always have. Each `connect` and each `close` of a link look at all associations once more.
If one of several links was renewed before the peer ended the old one, a successor opens it anew, and the renewed association is aborted after `--claim-within`.

Attacked: a program that opens a link anew before it ends the old one got swapped links, or never read the old one's last messages. Hence the rule of the gap: the case `each-renewed`, and `test_a_successor_reads_the_unread*`.
Attacked again: that rule swapped the others if the peer had ended the last link. It no longer does while two are up: `test_links_are_not_swapped*`. With one up, the case looks the same as a single link that was renewed, so age decides.
A link that the peer had ended still shifted all later ones, since every gap made age decide. Hence the note of who left the gap.
That first gave the last link a new association if an earlier one had ended with unread messages, since it was taken for that one's renewal (`*keeps_its_place`).
