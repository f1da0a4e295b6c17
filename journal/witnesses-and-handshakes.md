# Faults that strike while an association opens or closes

**Decision.** A node is held back only by a question that went unanswered, and every question is one that a sound machine always gets an answer to.
A peer that may be opening or closing gets a stateless probe, and an application must echo a stamp.
An application that has just been lost weighs more than a peer's missing answer, because only the application can be asked again.

This took three rounds. The first two added rules for cases, and the [third](#the-invariant) removed most of them.

## The problem

Of 200,000 seeds each, `cuts` failed 13, `hitch` 5 and `noisy` 1. Five lost an association. We traced them, and then what new batches found after each change.

| seen | cause | cure |
| --- | --- | --- |
| a healthy primary lost to a standby that was cut off | its only association had just opened. The COOKIE ACK waited in the gate, so the peer answered no probe. The standby knew of no association, and did not wait | `RevealedStates`, and the wait with nobody to ask |
| a mute primary dropped a healthy standby | it had just read a SHUTDOWN, so it had nobody to ask and did not wait | the same |
| a node waited for peers that had answered it | the witnesses were called again after it had lost its lease or its address | the earlier answer of the same trouble stands for a node that cannot probe |
| a primary went deaf, dropped its standby and never learnt so; every association ended | the log had been late, and a drop for slowness needed no witness | it needs the arbiter's answer too |
| messages waited until a cut of one path ended | the COOKIE ACK was lost with that path, and the peer answered nothing on any other | repeat it by every path after a timeout; to an unconfirmed address, bundled with a heartbeat |
| we aborted a peer that answered every heartbeat | after a takeover or a cut its SACKs went to the dead address, the only one that it had confirmed | for two minutes an answered heartbeat clears the error count |
| a peer's second address stayed unused while its first was dead | its proof had been lost in an earlier cut, and we had given it up | a packet from it draws a heartbeat |
| with shadowing, a closing association's DATA was not relayed | only forwarded DATA and SACKs told the standby that the primary is cut off from that peer | so does a forwarded SHUTDOWN |

## What we tried

Each row is 600,000 new seeds of `cuts`, and adds to the one before. The rate before any of them would make 39 failures, 12 of them lost associations.

| | lost | stalled | what we learnt |
| --- | --- | --- | --- |
| the primary asks only what it has revealed | 8 | 16 | A healthy standby now had the half-open association to itself, and waited in vain |
| the standby sends the COOKIE ACK | 15 | 6 | It was answered, but a primary with nobody to ask still went first |
| having nobody to ask counts as not being answered | 5 | 15 | An empty pair's takeover took 100 ms longer, which a test rightly refused |
| it counts for 40 ms instead | 16 | 8 | Four of those were ABORTs of our own making, see below |
| the standby finishes a handshake only if its store is committed | 7 | 8 | |
| the COOKIE ACK and the probe share a packet, and closing associations are a last resort | 4 | 13 | Kept |

**A wrong guess:** that whatever a standby holds is committed. A primary that has just handed over holds more than its successor got. A standby in failsafe mode will never serve what it holds,
and with `wal.always` the disk must have it too. In each case the COOKIE ACK told the peer of an association that the pair then did not have.

## The invariant

After all that, `cuts` still failed one seed in 35,000, and it stopped the 3 s clock until the application had found both nodes. Of 360,000 new seeds at `be6f9cf`, 9 failed, 4 of them with a lost association.

Each rule above tried to make the two nodes agree on *whom to ask*. They cannot, because the last fact or its acknowledgement is always in flight when the link fails.
But they need not. One machine is broken and the other is sound. So it is enough that **a sound machine never has evidence against itself**, and that the broken one has some whenever anything is at stake.
Every failure was a sound machine with such evidence: it had asked a peer that could not answer, or was made to wait for having nobody to ask.

| option | |
| --- | --- |
| Take an INIT or a repeated COOKIE ECHO as proof | It shows only the way in, and reaches only one of the nodes. Not built |
| Ask the next hop by ARP | It passes a firewall that drops the traffic, and needs a route lookup in the host. Not built |
| Let a winner that turns out to be broken give way through the arbiter | By then it has sent or SACKed what the loser lacks. Not safe |
| An INIT as the probe | Promise 3 says that a peer sees none |
| **A SHUTDOWN ACK from a port that has no association** | RFC 9260, 8.4 makes every endpoint reply with a SHUTDOWN COMPLETE, and keep no state. Nobody sends an ABORT |

The stateless probe goes only to peers that have not shown that their association is established, and to none if three have. So an ordinary takeover sends none, and no peer sees a strange packet beside a live association.
A node remembers a few peers after their associations have ended. That deleted `RevealedStates`, the standby's COOKIE ACK with its three conditions, the last resort, and the wait with nobody to ask.

One race remains that no probe of that kind closes. The only peer restarts between the two nodes' probes, so the node that has lost the application is answered and the sound one is not.
A second probe could tell, but the lease is over by then. An application, however, can answer at any time during the wait. So having lost one is the better evidence, and now weighs more: 8 against 5.
Never having had one still weighs 2. For that the evidence had to be a round trip, since a mute node goes on hearing pings. The library now echoes a stamp, which also replaced the guess from the mate's heartbeats that we are mute.

To find the rest sooner we added the class `splits`, in which every seed is such a race amid churn.

| | seeds | failed | what we learnt |
| --- | --- | --- | --- |
| the stateless probe, the echo and the new weights | 180,000 of `cuts` | 1 | A deaf standby had only ever seen an INIT, and finished that handshake after it had won. A caller now counts as a peer |
| with that | 600,000 of `splits` | 1 | **A wrong guess:** that one established association makes the stateless probe needless. Its peer had restarted, while another was closing |
| the probe is spared for each peer alone | 300,000 of each | 0 | Kept |
