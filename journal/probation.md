# A WAL that is a moment old

The comparison of logs and probation were replaced: [nothing resumes without proof](proof-only.md).

[A later rule](resumption.md) has replaced much of this.

**Decision.** A primary that restarts resumes from its WAL, though that may have lost its last second. Each association is then on
probation until its peer has shown that it stands where the WAL says. If any peer shows otherwise, the lineage ends and the application
is told. (It now takes [two peers](bug-one-peer-condemns-the-wal.md), where there are several.)

What is left then goes to [the spool](spool.md), which replaced the salvage that this entry mentions.

Late packets, bare SHUTDOWNs and the notice to the application [were changed later](bug-old-wal.md).

**The problem.** The arbiter's record marks how far a lone primary's WAL reaches, but only once a second, because the
arbiter is not on the data path. A WAL put back to a younger copy, or cut short, looks like one whose machine lost power a
moment earlier. We resumed it. If the application had restarted too, nobody objected: SACKed messages were lost without a notice.
An association that only sent to us then waited for ever behind TSNs that its peer would never send again. An independent check
showed it with stock usrsctp, for a copy 150 ms old and for a file shortened by 30 KB.

| option | |
| --- | --- |
| Mark the record before each release | Exact, and puts the arbiter on the data path. Losing it would stop a lone primary |
| Mark it more often | Narrows the window and closes nothing. After the loss of a site, every pair of a fleet is alone at once |
| Never resume | Exact, and ends 2,000 associations for a crash that the WAL exists to hide |
| The file's inode and ctime, or an end mark beside it | Not built. A restored image has both right, and `chown` or a move to a new disk would condemn a good WAL |
| Serve nobody until every peer has shown where it stands | One idle peer stalls all the others |
| **Resume, with each association on probation** | Chosen. The peer is the one witness that cannot have been rolled back |

## What a peer can be made to say

An association is on *probation* until its peer has shown, for both directions, that it stands where the WAL says.

**Our sends.** We need a SACK from the peer, and only DATA draws one. The next real message will not do. If the peer already
holds a forgotten message under that TSN, it discards ours and acknowledges it, and its report of a duplicate looks like one
that the network caused. So we send no new TSN until the peer has acknowledged all that the WAL knows to have been sent,
and nothing beyond. If nothing is outstanding we send one byte under a TSN 16 million back, which any stack takes for a
duplicate. The last acknowledged TSN would have been the obvious choice, but its payload is gone, and the judge rightly holds
us to one content for each TSN. The cost is a round trip before the first new send, and [a quiet time](bug-forgotten-send-takes-a-tsn.md).

**Its sends.** Nothing asks a peer which TSN it has reached, short of ending the association. But if the next TSN that we
expect arrives, the WAL is right, since the peer would not send it if we had SACKed it. Showing that the WAL is wrong
is harder. A hole is normal after an outage, so a timeout on the hole would condemn a good WAL, as in a drill with
`withhold`. What does tell the two apart is that the peer *discards* a SACK older than one it has had. So we gap-acknowledge
the first chunk beyond the hole, with a HEARTBEAT in the same packet. If that is answered and the chunk still comes again,
twice, the peer has had later SACKs. Stock usrsctp takes three timeouts to say so: 7.2 s, measured once. A forgotten send is
found in the first round trip.

**If it says neither.** An association that ends during its probation ends with `inbound_may_be_missing` and
`sends_may_be_missing`, and its sends are of unknown outcome. That is the likely end of a real restore, which takes longer
than peers wait. It is also what a *good* WAL now gives when the peers have given up, since we cannot tell the two apart.

The probation is two bits of each association's image, so a standby inherits it. Existing facts clear them, so there is no new kind of fact
for the previous version to refuse.

## What the simulator found

`--class rollback` puts the WAL back by 5 to 500 ms, in the midst of other faults.

- **A pair that changed primary for ever.** A node that was shown to be stale stepped aside. If its mate had caught up first, the mate
  took over the same state, was shown the same, and stepped aside for the first, which had caught up again. This was there before,
  for an application that attached late. Now the primary ends the lineage in the record.
- **A forgotten SHUTDOWN** left the peer repeating its SHUTDOWN ACK for as long as we answered its heartbeats. Such a
  SHUTDOWN ACK now shows that the WAL is old.
- **A dial that was still waiting for its INIT ACK** seemed to have nothing to forget, so it was exempt. In the lost moment it had
  become an association and carried a message, whose TSN we then used again. Nothing is exempt now.
- **An honest application was refused** for overrunning a send queue: it had had confirmations that we had forgotten.
- **A send that had arrived came back as never sent.** The library repeated a request whose acceptance it had not heard, and the association had
  ended meanwhile. What is returned from an association of the WAL's time is now of unknown outcome. At first only the primary that had resumed knew
  which associations those were. If it gave way before the application reached it, its successor said "never sent" again (seed 3118097377, one in 200,000).
  The boundary is now part of the store, and so of every snapshot.
- **Associations that were opened in the lost moment** are in no WAL, and so on no probation. See below.

- **A second resumption forgot an open probation** (found by reading, then shown by a test). The bits were set outside the log, and the images
  that carry them are ignored while the earlier segment still stands. An association that had begun to close was then exempt. Recovery now
  sets them wherever a segment of a later epoch continues the WAL.
- **A forgotten end.** The association had ended and given up a hole. The old WAL revived it and had the hole filled before it was found
  out, and salvage passed that message on, out of order. One seed in 300,000. The library now remembers such ends.

A mate of a version without probation took such associations over and lost messages silently. Not admitting it as standby
until every probation has ended would leave a pair unprotected for as long as one peer is idle, and nothing that old was ever
released. So its heartbeats, which are shorter, are refused.

## What is left

[docs/failures.md](../docs/concepts/failures.md#what-cannot-be-detected) lists it. All of it needs an application that restarted too,
and no peer that gives the WAL away.

**The forgotten association.** An association that was opened in the lost moment goes on sending packets under a tag of ours.
If tags carried a signature, such a packet would show that the WAL is old. We did not build that. Sixteen bits of
signature let a blind attacker end every association with 65,536 packets. A heartbeat that overtakes its COOKIE ECHO bears
such a tag innocently, and so does the peer of an association whose tombstone we have dropped.

So such a packet condemns nothing, and is only reported. For 70 s after a resumption, an allowed peer that has neither an
association nor a tombstone is given to the application as an `Up` and at once a `Down` with messages missing, 4,096 times at
most. The first version counted a reflected ABORT too, and broke no promise in the simulator. Only by counting its notices
did we see false ones, in 43 of 3,000 runs without a rollback. Now it is 13 runs: twelve after a lineage was lost, and one at
a deposed primary. With a rollback it is 51. It does not help once the peer has given up, which it has after most restores,
and a standby that takes over does not go on with it.

## Measured

The independent check's four cases (stock usrsctp, 20 associations, the application restarted) were silent losses or wedges, and now end in a
reported restart. Its good WALs still resume with no event. `--class rollback` passed 15,000 of 15,000 seeds, of which 3,101 were
exposed by a peer and 904 by an application. In the others nothing was forgotten, or the associations ended unproven and said so, or
it was of the kinds that are left. A later 100,000 seeds had three failures. One is a forgotten end of an association, which is in that list but which the
simulator does not excuse. The other two (a peer left without an association, and an acknowledged message not delivered) stopped occurring when other
changes landed, before we had traced them.
