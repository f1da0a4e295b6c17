# Machines that fail halfway

**Decision.** A node changes the record against its mate only after the arbiter has answered a question that it asked after the silence began, and it lets a mate
go first if no peer or application has answered it. Both nodes probe the peers themselves, all the time, and a pair is protected only while both
pass. A node that is joining knocks in the record before it ends a lineage.

## The problem

Every drill so far had cut a network in both directions. With one firewall rule that dropped a machine's input, 21 of 21 faults of a second or more
lost associations at `4f1461a`. The deaf standby heard nothing, so it swapped itself in. Its swap arrived, and the answer did not. The healthy
primary read the record and stepped down, and nobody served. Safety held throughout, which is why the model had never complained: it checked only that.

Three more single faults stopped a pair beside a healthy machine. A primary that could not send to the peers gave way after 1.7 s. A primary without
the management network never gave way. And a standby without the peers' network counted as protected, so `drain` handed it 416 associations, of which 394 were lost.

## Who may act

| option | |
| --- | --- |
| Let the winner confirm its swap with a second one, and have the loser wait for that | It adds a write to every takeover, and a state in which the record names a primary that is not one yet. Not built |
| Read the arbiter when the silence has lasted 20 ms, then swap | It adds the arbiter's round trip to every takeover. Not built |
| **Ask early, after 10 ms without a round trip** | The answer is there when the node wants to act |

The trigger is the time since the mate last echoed a *new* heartbeat of ours, and not the time since we last heard it. The first grows whichever
direction has failed. We first thought of the age of the lease, but that includes the link's round trip, so a distant mate would have caused a read at every heartbeat.

A deaf primary is still heard, so its standby suspects nothing. The primary therefore asks to be replaced once its witnesses have kept it waiting for 20 ms. That takeover took 61 to 67 ms in the drill, where a mute primary's took 31 ms.

**The arbiter is not witness enough.** The simulator gives the arbiter a network of its own, as a site with etcd may. If a machine then loses everything else, both nodes
hear the arbiter, and the wrong one can win. The same happens in the ordinary layout when a primary loses the peers and the link: it dropped the standby, and then served nobody.
So the node also probes three peers, and listens for an application's ping. These cannot be conditions, because the peers may be down and a dead primary must still be replaced. They are
handicaps: 100 ms without a peer, and 40 ms without an application.

`hitless-sim --class cuts` draws each of the 512 ways to cut one machine's four networks. The first version failed 2 of those 512, the second 16 of 5,120, and a later one still 8 of 20,480. Each cause was an invariant that we had not seen:

| seen | cause | cure |
| --- | --- | --- |
| a primary without peers dropped a standby that lacked only the application | both handicaps were 60 ms, and the standby's began later | the peers weigh more, and a `static_assert` says by how much |
| the same, in the first seconds | "there is nobody to ask" was remembered from before the first association | look at the table in every turn |
| the same, with adoption | the standby gives up its address when the link fails, so its probes are never answered | the primary says that it lacks the peers, and then the standby does not wait for them |
| a node that was cut off did not wait at all | its lease had just run out, and we excused a node that could not probe | a probe that cannot leave counts as unanswered |
| a healthy node waited, and lost | an echo can be almost two heartbeats old, so the lease had run out before the probe was due | a lease that is about to end calls the witnesses too |
| with adoption, a standby that lacked nothing waited | the primary took its address at the moment that it probed | the primary leaves a live mate its address for 20 ms more |
| an idle pair with shadowing did not give way | only the standby heard the peers' heartbeats, and that prompted nothing | a packet that only the mate has heard prompts a probe |

One wrong guess lasted three attempts. We tried to *infer* from the primary's fitness whether it lacked the peers, but a standby that suspects it stops its lease, which stops its
probes, which made it look well. A field that says so was shorter and right.

For a while a primary did not wait for the peers if its standby held no association. That cured a stall in one seed, and lost an association in another, so it is gone.

Two cases had no answer, and both have since been [closed](witnesses-and-handshakes.md). If the pair's only association is opening or closing when the cut begins, there is nobody to probe, and the wrong node can win. We tried counting any checked packet until the first probe is answered. It still failed 2 of 20,480 seeds, so we left it out. The other case is about the application. If the link and the management network fail together before the application has connected to both nodes, neither can know which of them it will reach. No association is lost, but messages wait until the cut is mended.

## Probes

The old test counted any packet whose first chunk was a SACK or a HEARTBEAT ACK. Delayed and repeated SACKs go on arriving after the way out is cut, and each one
restarted the inquiry, after a rest of 500 ms. We take that for the cause of the 1.7 s, from reading the code.

| option | |
| --- | --- |
| Count SACKs that acknowledge new DATA | It was on main for half an hour (`f6e97ca`). A delayed SACK still proves only the way out of 200 ms ago |
| Have the primary's engine probe for both nodes, as before | Its probes wait in the gate, and reach the standby over the link. So nothing can be tested while the link is down, which is when it matters |
| **Each node makes its own probes from its copy of the state, and only their answers count** | One small class, the same on both nodes, and no dependence on the log |

A probe need not wait for a commit, because it changes nothing at the peer. A busy pair probes every 30 ms, but never with more than a quarter of its packets, and an idle one every 1.5 s.
At a third of rated load the primary now gives way 104 ms after losing its way in, and 221 ms after losing its way out.

Probes go to associations drawn at random. A cursor would stay for many rounds among the associations of one peer, and that peer's failure would look like our own.

A standby that probes routinely has one danger. A peer that has ignored the standby's address answers with an ABORT, as for any stray packet. So the prober prefers
peers that have used that address, and the engine ignores such an ABORT at an address of the mate's that the peer has never used.

## Giving way without the arbiter

A primary that loses the management network loses the application and the arbiter together, so it cannot write a switchover. A takeover would work, but the deposed node cannot rejoin without the arbiter,
so its address would stay dead and its peers would wait for their timers. Instead the standby writes the *switchover's* record when the primary asks. The model has this swap, and is safe with it. In the drill, the worst stall of that fault is 380 ms, and no address moves.

## A second machine

A machine that starts as a lone primary's side takes its predecessor for dead, and ended the lineage at once. Beside a protected pair it did so after 15 s, because nobody rewrites that record.

| option | |
| --- | --- |
| Name the machine in the record | A machine that was wiped or replaced has a new name, and a cloned one has the old name |
| Have every primary rewrite the record every few seconds | 80 writes a second for 300 pairs, for ever, to catch a rare mistake |
| **Knock: write the record again with a mark, and wait for one poll** | It costs nothing at rest, and 1.5 s at a cold start |

The plain knock is unsafe, which we saw before we built it. The standby's failsafe mode is tied to one record, and any later record ends it. A third party's knock would release a standby whose primary had gone on alone.
So failsafe mode is now tied to the record's *edition*, which a knock does not change. `model.catches_knock_ends_failsafe` shows the counterexample.

## Fences under a wrong name

A fence's handle and its table are named after the pair and the side, so a run under a wrong name left a second fence, closed for good. Naming them after the addresses would cure that, and fail in the same way when an address is added.
The daemon now looks for other tables that guard its addresses. It cannot ask the filters themselves without `CAP_SYS_ADMIN`.

`state_dir` notes the pair's name only once the mate has been heard. Had it noted the name at the first start, a first start with a wrong name would have made the daemon refuse the right one.

The kernel's clock in the fence is the host's, and the daemon's is that of its time namespace. The fence now adds the offset from `/proc/self/timens_offsets`.

## Associations that opened during a fault

A long soak without adoption had shown 14 associations aborted in 489 faults, most of them after repeating their INIT. With 200 associations that each close and open once a second, 12 ended so in 162 faults.

**First guess, wrong:** a lost COOKIE ACK, or a handshake that a takeover had forgotten. The capture showed that every handshake was completed, and that each association then carried traffic for about four seconds.

All twelve had the same story. The peer dialled an address that was down, and its third INIT was answered, 600 ms after the first. A *second* fault then swallowed one DATA chunk, and the peer's application closed the association.
The peer did not resend that chunk for 1.9 to 2.4 s, although its RTO.Max is 400 ms. At 2 s its shutdown guard, which is five times RTO.Max, sent the ABORT.

We explain the wait so, from usrsctp's behaviour and not with a debugger. It measures the first round trip from the first INIT, so it believes in 600 ms with a variance of 300. When its timer fires,
it resends only chunks that are older than that estimate, 1.8 s, which RTO.Max does not bound. We cannot correct the estimate: the peer takes samples only from its own DATA and heartbeats.

**Our part** was the second fault. In most cases the chunk had *arrived*, at a standby whose link was cut or that had just woken from a pause. The standby kept it for a takeover that never came, and then dropped it.
It now relays such DATA when it is in sync again, if the primary still lacks it.

| the same seed, 162 faults | aborted | worst stall after a fault, p90 |
| --- | --- | --- |
| before | 12 | 1,762 ms |
| after | 3 | 1,202 ms |

In the three that remain the chunk was sent to a machine that was wiped or cut off, so nobody had it. Adoption or shadowing avoids the repeated INIT in the first place.

The same soak showed a fault of the new probes, once. A probe from the standby reached the peer just after a graceful close, and the peer's ABORT overtook its SHUTDOWN COMPLETE. The application was told of a failure.
After our SHUTDOWN ACK everything is acknowledged both ways, so such an ABORT now completes the close.
