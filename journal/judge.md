# Judging 100 million messages

**Decision.** The judge keeps no row for each message. Each payload carries its own id and due time, so the judge need only compare sets of
ids, which it keeps as ranges. One capture of all the switch's ports gives the order of packets without trusting any clock.

[Paths](paths.md) changed how the judge finds the epoch of a packet that leaves through the standby.

## The problem
A soak is 25 minutes at 60,000 messages/s, and each message leaves four traces: sent, DATA, SACK, received. They are
in some sixty files, written by processes that may be killed. The judge has to lay them side by side, in seconds.

## No join
The obvious judge keeps a row for each message. At 32 bytes a row that is 3 GB for a soak, so we considered two ways to
bound it, and built neither: splitting the records by association on disk, which doubles 17 GB and still leaves the
hottest association with 12% of the rows; and merging all files by time, which trusts clocks that a guest does not share.

What made both unnecessary was putting the due time in the payload and making ids dense. The receiver's record alone then
gives the wait, the order and the payload's check. All that is left to compare is *sets of ids*: sent, SACKed, received,
listed. Kept as ranges, a set's size follows what went wrong and not how long the run was, and each promise is one line
of set algebra (`verdict/audit.cc`).

| made-up run, 2,000 associations, Zipf 1.0, files in memory | files | time | peak memory |
| --- | --- | --- | --- |
| 10 million messages | 1.7 GB | 1.0 s | 40 MB |
| 100 million | 17 GB | 12.4 s | 41 MB |

## One ring, at the switch's ports
Each frame is recorded once, as it enters the switch. One ring for all ports shares a lock between all senders, but it
gives an order that needs no clock: a SACK is always behind its DATA, and a stale primary's packet is before or after its
successor's first. Four senders put 6.4 million packets of 280 bytes through it at 790,000 a second; it dropped none and
took 0.15 of a core. A pcap of a soak would be some 40 GB, so the capture keeps 40 bytes a chunk: a hash stands for the payload.

## Whose epoch is a packet?
Packets carry none, and with adoption the address says nothing either. The port gives the machine, and the arbiter's
history gives each machine's terms as primary. The drill hears of a swap a little after its winner does, so a term is
taken to begin up to 0.4 s early, but never before the middle of the term before it.
That guess only says which term a packet belongs to; the check itself is the order in the ring.

## Twins
A local application's delivery counts only if its commit took effect, and an instance that dies does not know whether its
last commits did. Its successor knows: the checkpoint that it is given names one. So each commit is recorded *before* it is
asked for, and the judge walks the checkpoints back from the last instance and strikes out the rest. This also checks the
gateway: a confirmed commit that is not on that chain was forgotten.

The checkpoint has to say which messages were sent, and under back-pressure that is not one number. A counter for each
association would be 8 KB a commit, and would not fit at 50,000 associations. It holds a cursor and the heads of the queues
that are not empty, which in ordinary running is none.

## Wrong at first
- A killed `--baseline` was blamed for two messages that "nobody sent". The reference peer records a send after making it,
  and the kill took the records. That check is now skipped for a killed reference peer, and never for the application.
- We read a switchover's missing end time as "never undone", which would have silently stopped the timing of every later
  rejoin. Found by reading, before any pair had run.
- With churn and 2% loss, a plain endpoint was blamed for a restart. The peer had closed gracefully, and its ABORT in answer
  to a late packet reached the far end in place of the SHUTDOWN COMPLETE. A failure that only the application sees now counts only
  beyond the endings that the peer was told to make.
- DATA planted from the standby was not caught. We blamed the allowance for the drill's lag, which was a whole second at the
  time, and cut it to 0.4 s. That was not the cause: the test had tampered with a row that names an address, whose zeros read
  as DATA. The shorter allowance stays. Within it, early DATA from the next primary is caught only if the old primary speaks
  on that association again.
- With twins, wiping both machines, or letting one make a cold start, broke the chain of checkpoints, and the judge struck out all that
  came before: 5,241 "forgotten" commits in a run that had kept its promises. Where restarts are allowed a chain may now begin anew, and
  the checkpoint of state that comes back later settles its last commits.
- At 100,000 messages/s each way on a busy machine, the application reported itself up to 170 ms late. Timing its calls showed
  that most of the long gaps were inside the client library's `Commit`. The library is part of the product, so that could have
  turned a failure into "inconclusive". Time lost in a slow call to it no longer counts as the generator's.

## Left strict on purpose
usrsctp aborts a graceful close that takes longer than 5 × RTO.max, which is 0.6 s for `carrier`. Two random workloads met
that, one of them 0.8 s after a takeover. The workload asked for a close and not for an ABORT, and it is the gateway's stall
that ran the timer out, so it counts as a restart.
