# A standby blamed for what both share, and a lost network that nobody minded

**Decision.** An answer that a peer may be holding back, because we have shut its window, counts against nobody. What a late machine misses counts in favour of its mate.
A signaling network that is down for both machines is the flaw `network`, which moves no role.

## The standby that lost probes on a starved site

A site that was short of processor time said `standby-loss` for 100 s, with no fault in any network. **Our wrong guess** was late answers, or full sockets at the peers.
A trace of every probe showed otherwise. The slowest answer took 15 ms. Of 808 probes the primary lost none, and of 807 the standby lost 27. The capture had two causes, and reading gave a third.

| cause | probes | mend |
| --- | --- | --- |
| The application was behind, so our windows were shut. With less than a packet of window and nothing in flight, usrsctp sends only to the first of our addresses. Its HEARTBEAT ACK for the standby stays in its queue. | 16 | Such a peer gets stateless probes too, which it answers at once, and both machines measure loss by those. |
| For 0.3 s after the standby joins, both machines have its address, and some peers answer to the primary. | 11 | Those rounds are not counted, unless the standby is on trial for a known fault. |
| A late primary was excused its losses, but its answers counted. So loss that both shared looked like the standby's. | none here | Its excused losses are added to its rate when the standby is compared with it. |

| option for a shut window | |
| --- | --- |
| Probe only on open windows | Under overload there may be none, and a cut must still show in 0.1 s. |
| Open the window for the probe | We may have no room. |
| Let a stateless answer be proof | Built first. A filter on the association's ports then went unseen for as long as the window stayed shut. |
| **Let it only prevent blame** | Proof still takes an answer on an association, which is sought up to thirty times. Without one the way is `untested`: nobody can tell a held answer from a filtered one. The address that the peer prefers is never excused. |

A window that the throttle had narrowed stayed so until the peer sent again. It is now reopened when the throttle lets go.

### A window that stays shut and idle

We then listed a wrong answer that we had only inferred: if all of a peer's windows stay shut and idle, no proof would ever come, and behind a firewall that stops stateless probes the standby would be blamed.
We first called it a limit, and were [refuted](limits-challenged.md). So we built the remedy, in the commit "Try opening a shut window for an instant to draw a held answer": the standby names the association that it has probed,
and the primary opens that window with one SACK and shuts it with the next. Against a scripted peer that held its answers for good, the pair had those flaws without it, and none with it.

**But the real peer does not do that.** The test with usrsctp passed without the remedy, and its source says why. It stops after the first address to which it has *sent* something, not after the first address.
So an answer is held only if a delayed SACK is due at the first address just then. While it waits, every DATA chunk is acknowledged at once, so no SACK is due when the next probe comes, and that probe releases it. A late answer is proof too.

| one association, shut for 15 s; the oldest proof in ms, of 2,500 allowed | without the remedy | with it |
| --- | --- | --- |
| we send 140 messages a second | 400 | 500 |
| 17 a second | 800 | 500 |
| the same two, behind a firewall that stops stateless probes | 200 and 100 | 300 and 200 |

No run showed a flaw. The remedy was removed, since a peer that began to send during the instant would have several chunks in flight, which Linux does not bear once our memory is spent. `operations/shut_windows` keeps the case with no traffic.

## One of two networks

With one network down, a crash stalled a peer for 3,008 ms. It resends a lost packet to each of our other addresses in turn, a second each, and does not know which are dead.
We could have a peer with ASCONF delete them, but no other, and with adoption the same three timeouts remain. So the verdict was made true instead.

The flaw stands while every way on one network is silent to both machines, and some of those peers answer on another. With shadowing no packet is lost at a crash, so there is no such flaw.
One peer that has lost a network must not end the whole pair's protection, so its associations are listed as exposed.

## What the simulator found

`churn` 152: a held-down standby was given time for a first proof when a peer came back, and so passed for sound at its next trial. Only a machine without a flaw gets that time now.

`verdicts` also stalled for 3,448 ms after a crash of a pair that said "protected". It had `wal.optional`, which waived the check of the disks, and syncs of 0.1 s, which are too quick to be given up. Now that option excuses only a disk that would be given up.
