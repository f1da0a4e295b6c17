# The simulator and the model

**Decision.** A simulator runs the real nodes and client library on virtual time, so that one seed replays a whole run. Its peers speak an
SCTP of their own, which shares no code with the gateway's. A SPIN model checks every interleaving of the pair's rules, within small bounds.

The salvage rules and the checker's excuses for them, which fill much of this entry, went with [the spool](spool.md).

**The problem.** A drill tries one sequence of faults in half a minute. The pair's rules have to hold for sequences of four or five
faults, some of them microseconds apart. [tests/README.md](../tests/README.md) describes the two tools; this is how they
came to be as they are, and what they found.

## Choices

**Its own SCTP peer.** usrsctp has threads and its own clock, so a seed would not replay. The gateway's engine as the peer
would agree with every mistake of its own. About 700 lines of strict peer cost two false alarms, both over rules that we had
skipped: an INIT in SHUTDOWN-ACK-SENT (RFC 9260, 9.2) and the I bit.

**A process for each seed.** An assertion in the product aborts, and should be one seed's failure and not the run's. The
forks are about a fifth of the time. The first 10,000 seeds took 67 s of CPU for 16 simulated hours; with today's longer
runs it is about 10 ms a seed. Most runs use heartbeats of 12 or 25 ms instead of 4, as they are most of the steps.

**Defects planted by the linker.** A hook in the product would be a way round the gate in production, and a mutated copy
of a source file would break whenever that file was edited. `--wrap` on `OutputGate::Hold` and `Barrier::Hold` needs
neither. At first the forged swap was "caught" by nearly every seed, but only because the lie wedged the pair. Now only
a broken promise counts, and each of the four took between 19 and 109 seeds.

**Transactions, not deliveries.** A twin that dies may have done work that never took effect, so a delivery counts only
once its commit is known to be real. That lets one ledger check twins as strictly as a surviving application.

**Evenly drawn faults stopped finding bugs.** With faults drawn evenly, the multiple class went down to one failure in 30,000
seeds. Giving each run a few favourite faults, striking just after a change of role, and leaving one machine dead found the
deadlocks and the refused INIT below within the next 20,000.

**In the model, a swap lands at once or never.** The first version kept swaps in flight, and five revisions took
11.5 million states and 40 s. Nobody can tell a swap that is on its way from one that has landed unheard of, and without
them it took 1.8 million and 7 s.

## Found by the model

All three were in `src/pair/` when the model was brought into line with it. Each would have let a stale primary go on
beside its successor, and each is now one of the planted defects.

| flaw | mend |
| --- | --- |
| A restarted node entered failsafe mode for its earlier self, which had already taken over. | Only the standby that the record names can enter that mode. |
| On finding a wiped arbiter, a node forgot its unsettled swaps, though the mate might have acted on one. | They stay unsettled. |
| The primary restored its record on the strength of a failsafe mode from before the wipe. | The mate must say that it has found the new store too. |

## Found by the simulator

No single fault lost or repeated a message, in any version. Nearly everything was in what follows the loss of a lineage,
which drills rarely reach. The seeds are those of the day, and give different runs on later code.

| seeds | what happened | mend |
| --- | --- | --- |
| 2149, 104706 | A primary whose packets to the peers were lost, but which still heard them, never gave way: a stall as long as the cut. | Only answers to its own packets now show that the network works. Without any, it gives an adopted address back, so that the standby can probe. |
| 46, 121, 967, 22538 | A node salvaged, and told the application that all was lost, while a paused or restarting primary went on with the lineage. | The lineage is first ended by a swap. |
| 36496, 6545 | A node threw away the only copy, because the record named a node that had just died. | It keeps its state until it can follow. It also takes the primary's restored record from the arbiter itself. |
| 1750, 18675 | A single gateway that crashed while handing over *resumed* from the WAL of its hand-over. | A WAL that is written during a hand-over has no id, so it can never be resumed. |
| 8236, 84850, 13011 | A deposed primary's unreplicated deliveries had numbers that its successor had used for others, so messages were skipped. | The library rewinds on meeting a later epoch; a former primary's state keeps its epoch until it has been fed. |
| 3330 | SACKed messages behind a hole were released at salvage, and the library ignored them. | The copy that may be the last releases them first. |
| 44866 | The refusal of an INIT waited a second at the barrier, and then aborted the association that the repeated INIT had opened. | The barrier drops a refusal that a handshake has overtaken. |
| 11159 | A checkpoint was carried to the new lineage before the application had heard of the loss. Its successor never did. | The checkpoint is carried over only after the application has taken the notices. |
| 12471 | A lineage came and went between two that the application saw, and nobody said so. | The application gets `Lost` again. |
| 6823, 248, 607, 18517, 209146 | With two copies of a lost lineage, notices came twice, or the better copy's not at all. | `Recovered` again; Downs are remembered; doubtful notices are flagged. |
| 44625, 4974, 152729 | An old bid for a mailbox passed for ownership of it. | The instance draws a new name after a bid that it has given up. |
| 96563 | A bid on a connection that the library had given up won the mailbox, and the same instance then waited for itself to go away. | The instance is now admitted to the mailbox that it has won. |
| 1395, 35041, 57022, 3300, 809, 89833 | A node waited for the application, which waited for a node. | Six different waits; `Core::BreakDeadlock` ends those that nothing else can. |
| 1621, 6035, 18358, 28155, 29749, 44905 | After an arbiter's reset, the nodes followed different clusters for ever, or an ended lineage came back. | A record of another cluster always wins, and a node that is handing over yields to nobody. |
| 53032 | A late heartbeat brought a dead process back to life for a moment, and a node gave up its state to follow it. | The former process is remembered. |
| 11617, 1869 | A deposed primary blamed the peer for acknowledging its successor's DATA, and called a send never sent that the successor had sent. | From salvaged state, these become the gateway's failure and an unknown outcome. |

The fuzzers added one: a replica could be marked whole while a send queue or a mailbox had a hole, and the node then
died on an assertion when it served. Such a batch is now refused.

Several of those rows are bugs that an earlier fix of ours made or exposed. Keeping a deposed node's state was right, but it
made two copies of one lineage common, and the library had only been written for one.

## Checks that were wrong

Each was changed only after the trace showed that no product could have met it. The check as we first wrote it is in italics, and the
seeds are in brackets.

- *The first to see a message is the only one to see it unflagged.* A paused twin reads an early offer late. Now: at most
  one sighting is unflagged (seed 7485).
- *Nothing is consumed twice.* After a lineage is lost, a twin that was deposed and never told goes on from its own
  checkpoint. Each line of checkpoints is held to exactly once; while no lineage is lost there must be only one (333, 249329).
- *Every commit comes to light.* A retired node can take a commit from an instance that then dies, and leave. Having been
  seen is then enough (39444, 8630, 161452). Likewise for a notice from the library's own records (5281, 66063).
- *Every send of a real commit arrives or fails.* Salvage can unearth a commit that was never accepted, from a deposed
  primary that took its successor's SACKs for its own. Then `sends_may_be_missing` is enough (9224).
- *No ABORT that nobody asked for.* A gateway that is out of memory refuses INITs, and a refusal can be overtaken (59242).
- *The only instance is never deposed.* After two resets of the arbiter it can be (28014). After one, an association
  that was reported down can turn out to be alive, and be inherited again (35951, 240765).

A review found that the excuses for an unknown last commit and for a retired standby lasted for the rest of the run. They now
cover only what was written before the event; of 30,000 seeds, the same two fail as before (19399, 29905).

## Millions of seeds

Two failures in 100,000 seeds looked like two bugs. Two million seeds of the same code (42f56a4) failed 46 times, and each
mend uncovered rarer ones. Half were one problem, which [salvage](salvage.md) describes. The others:

| what happened | mend |
| --- | --- |
| The primary died with a COOKIE ACK unsent, and the peer repeated its COOKIE ECHO to that address alone: 3,049 ms. | The survivor sends one unprompted. |
| A mute primary never gave way, because its only peer was still in the handshake, or its only association was waiting to shut down. | The standby's probe carries a COOKIE ACK, and probes go on until our SHUTDOWN. |
| A steadily slow disk stalled large messages, and a crash after a failed write was not resumed. | [bad-disk](bad-disk.md) |
| A node gave up the only copy to follow a dead primary: on heartbeats that had waited out its pause, or on a straggler. | It reads the record again and hears the mate again first. A record that it has only from the mate does not count as read. |
| An instance that was deposed and never told missed its twin's commits, because a change of role swallowed *new owner*. | The mailbox remembers where the last owner began. |
| A retired node was never drained: its lineage had been revived, or the last commit was dropped unwritten. | It rejoins; the library says what is consumed again. |
| After 5 s the library told a retired node of a commit that no node had accepted, and then the silent node came back. | It now waits 15 s, as long as a node waits for its mate. |
| Notices were lost or repeated between two copies, or two sessions of one lineage. | Failed sends are remembered one by one, and there is one session. |

**Stricter checks.** Stream order is now checked even after state has been destroyed. A standby may keep back what waits
behind a hole only while the application cannot hear its mate; it used to be excused always.

**Checks that were widened**, each for a case in which the product cannot know better:

- That excuse now also covers a primary which had a standby. The alternative is a message out of order.
- `Lost` covers what a primary that is cut off does after its lineage has ended, and a late `Up`.
- The only instance may be deposed, and an association may outlive its `Down`, if an ended lineage is served for as long as the
  library waits, or if two clusters serve at once.
- A peer may see a restart of an association that carried nothing, if the gateway had given up on a dial.
- A message may overtake one that another instance has seen. That one must still be consumed in the end.
- In the noisy class, a fault that was delayed until the load had cost the pair its standby counts as a second one.

**The simulated world was wrong** too: the associations in `Recovered` did not count as up, the disk was not synced at recovery
as the host does, and three ways of destroying the last copy went unnoticed.

| code | seeds | failed |
| --- | --- | --- |
| 42f56a4 | 2,000,000 | 46 |
| aa42f12, with the rule for salvage | 2,000,000 | 5 |
| two rounds of mends, on fresh seeds | 2,000,000 each | 5, then 3 |
| 49f36e2, fresh seeds | 2,000,000, and 500,000 each of `single` and `noisy` | 0 |
| after other work had landed | seeds 1 to 1,000,000, and 500,000 of `multiple` | 1, the straggler above |
| with its mend (51a4a11) | seeds 1 to 1,000,000 | 0 |

## Do the wider checks still catch bugs?

A second reader went through them, and narrowed four. A failed dial excuses only an association that it overlapped. A delayed
fault counts as a second one only if the pair is still unprotected. A forgotten association excuses only what was sent before
the rollback. And a retired node's WAL counts as gone only if it was gone when the node retired. Then bugs were planted,
one at a time:

| planted | seeds that failed | unit tests that failed |
| --- | --- | --- |
| no probation after a resumption | 187 of 1,500 (`rollback`) | not run |
| the library reports no failures when it gives up a lineage | 92 of 1,500 | not run |
| every salvaged copy has the last word | 5 of 16,500 | 5 |
| a retired node erases its WAL before it has written another | 2 of 16,500; **none** before that check was narrowed | not run |
| a copy that was shared never has the last word | none of 20,000 | 1 |
| the library does not say `Lost`, but still issues each notice | none of 1,500 | 9 |

So salvage behind a hole is rare here, and rests mostly on its directed tests: none of 20,000 seeds needed the excuse for a message
that was kept back.

## The last failures after a rollback

At f740438, `--class rollback` failed 13 of 760,000 seeds. In some, one association id stood for two associations. We had
guessed that this came from dials, which have an id before their handshake. The one that we traced did not. No check was
changed, and each mend has a directed test that fails without it.

| seeds | what happened | mend |
| --- | --- | --- |
| 14546 | A paused primary woke, opened an association from a queued cookie that its successor had redeemed too, and died. By its return the lineage had ended, and the record no longer showed a successor. So its tail was delivered. | The record keeps the epoch of the last takeover. Distrusting every such tail would have lost acknowledged messages where there was no successor. |
| 751989 | An old WAL was resumed, and took new messages under numbers that the application had had. At salvage the library skipped the first, though it was acknowledged and there. Only a second copy gave that away. | A salvaged store says how far it remembers offering, and the library goes back there. |
| 49415, 581249 | The WAL had a dial at its COOKIE ECHO. In the lost moment it had carried messages. Resumed, it failed, and applications are not told of failed dials. | Such a dial ends with an `Up` and a `Down`. |
| 289901, 463905, 478330, 552871 | The answer to a forgotten SHUTDOWN came only after the probation had ended, and then for ever. | The fourth such answer ends that association. |
| 229830 (`multiple`) | A message that a primary had inherited counted as its own unreplicated tail, and was kept back. | Inherited deliveries never count as part of the tail. |
| 63691 (`multiple`) | A node was back in a cluster that it had once given up, and would not learn the record from its standby. After a wipe of the arbiter the two never agreed. | It refuses only a cluster that it is not in. |

With those (609c66c), 7 of 780,000 `rollback` seeds failed, none of 360,000 `multiple`, and none of 180,000 of any class.
At 15dbdf8, 600,000 of any class passed, and 2 of 600,000 fresh `rollback` seeds failed. One is of the first kind below. In the other
(1195046) a peer shut down during its probation, the node crashed again, and the second resumption cleared what the first had left
unproven, so a loss went unreported. A resumption now only adds to the probation.

## Checks that changed with the spent copies

[That work](spent-copies.md) added a draw to each plan, so every seed number above now names another run.

| check | change | why |
| --- | --- | --- |
| A message is not consumed again after a confirmed commit | New. It excuses a damaged disk, a lost or reset arbiter, a commit that was carried over to another lineage or never accepted, and a primary that retires beside a standby in failsafe mode | The promise is new |
| A send that is listed as never sent does not arrive | Excused if the notice fell within what a rollback forgot | No WAL or peer can show it, and failures.md has always said so. It was most of the one `rollback` seed in 100,000 |
| A message behind a hole may be kept back if the state was shared | Shared from the swap that proposes an admission, not from its answer | The swap may have landed unseen |

## Still open

- At d1f74ed, about one `multiple` seed in 150,000 has two instances commit the same message, in the ways that
  failures.md then listed (353987, 560124782, 560440792, 560443646). The check does not excuse them. In 560399772 a
  message is lost with notice while a retired node restarts, we think behind a hole. So we think of 1322395, where the instance cannot hear the mate.
  Four more repeats (560613510, 560690541, 590149050, 600241686) and a restart after a dial that failed (590079035) were not traced.
- At a32efc6, of 100,000 new seeds of each class and of the mix, two failed, both by such a repeat after a cold start: 7071711 of the mix,
  with twins, and `multiple` 7379821, with neither twins nor a failed arbiter.
- About one `single` run in a million stalls for a little over 3 s with no failover at all: a backlog of 19 KB messages crosses
  a peer's 8 KB window at one chunk for each round trip. The check and the workload are unchanged.
- At d1f74ed, `--class rollback` failed one seed of 600,000 (570551771): a message of the forgotten moment is lost unreported. We take it for
  the gap acknowledgement below, and have not traced it. Earlier ranges also had a single gateway serve a lineage that it had given up,
  and a deposed primary's tail delivered under another id. [failures.md](../docs/concepts/failures.md) lists all three, and no check excuses them.
- Two more are in that document and were not mended, though no seed shows them now: a forgotten gap acknowledgement (609975 at f740438),
  and a new instance that gets from a second copy what its predecessor had to skip.
