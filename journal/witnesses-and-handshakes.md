# Faults that strike while an association opens or closes

A node with no established association waits a little before it acts against its mate: longer than one that a peer has answered, and less than one that is not answered.
The primary calls as witnesses the associations that its output has revealed, and a standby finishes the handshake of one that it wants to ask.
The engine repeats a COOKIE ACK by every path when a new peer stays silent.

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

**A wrong guess:** that whatever a standby holds is committed. A primary that has just handed over holds more than its successor got. A standby that has promised will never serve what it holds,
and with `journal.always` the disk must have it too. In each case the COOKIE ACK told the peer of an association that the pair then did not have.

## What is left

Both nodes can have the same evidence, or the evidence of the peers can outweigh that of the application. [Known issues](../docs/known-issues.md#half-dead-machines-and-protection) has the cases.
A cure would be a primary that takes an INIT or a repeated COOKIE ECHO as proof that it hears the peers.
