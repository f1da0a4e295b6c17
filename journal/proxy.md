# A proxy before a pool of backends

The proxy is an ordinary application on the mailbox's commit, which each daemon runs on a thread of its own and which works only beside the primary.
It keeps all its state in the application's table, and recovers in one way only: it forgets everything and loads that table.
A backend's death is told from its own close by a further association that the pair keeps with it.

## The problem

Most signaling nodes can be neither relinked nor wrapped. A prototype of 66 lines had shown that the pair can hold both legs. It had no back-pressure, no health checks, and no answer to a backend's death.

## Decisions, and what else we considered

**Where it runs.** A twin on each machine, connected to both gateways like any application, would stay on the former primary after a switchover, and every message would cross the management network under TLS.
A twin that knows only its own gateway would cost 250 ms at each takeover, since a new primary waits that long for an owner that it has never seen. So the twin at work also keeps a connection to the standby, and the other dials only its own gateway.
That is one `if` in the transport. In the small drill the worst stall is 108 ms at a power cut and 72 ms at a switchover.

**One way to recover.** `Deposed`, `Lost`, a change of role and a refused commit all destroy the library's core and make a new one. The library's notices after `Lost` are then never seen, so the spool has those sends, and the proxy needs no code for either.
We first meant to abort a leg whose replay a takeover had interrupted. But a Reset that a radio node ignores lasts for ever, and a takeover would then have released every UE. So `Replay` and `Reset` can now be encoded, and are part of the bridge's entry.

**Connects and closes are no part of a commit.** The commit records the wish, the request follows it, and a successor repeats the request. A leg is known by its ports, and not by its context, so a successor adopts the leg that its predecessor dialled.
To match by context would have aborted that leg, which the backend would notice.

**Refusal without a special case.** A pool's listeners become permits, and the proxy listens only while a backend takes peers. The permits to dial leave out the listeners' ports, or they would let every peer in.

**A death or a close?** Linux sends the same SHUTDOWN for `close` and for `kill -9`. We considered:

| rule | what is wrong with it |
| --- | --- |
| Move at every end. | A backend could never close a peer. |
| Dial once after the end, and move if that is refused. | It misses a restart within 100 ms, and a listening socket that is closed last. |
| A standing association alone. | osmo-stp closes at once one that it does not know, and freeDiameterd does after 20 s. |

We use the last two together. An ABORT without a cause, a restart and a timeout are deaths in any case. The simulator found two holes. A check that was younger than 250 ms when the backend was killed counted as rejected, so now only the second brief one in a row does.
And a successor replaced its predecessor's check, and so missed a kill and restart of 30 ms during the takeover; it now inherits that association. Two more were [mended later](#a-second-reading).
A third hole: our own ABORT has no answer, so a backend that had lost power just before it took unread messages with it, unlisted. Such an end now waits for the check too. To list at every abort would have let any peer pin a minute of the pool's copies.

**What a dead backend may not have had.** Its SCTP acknowledges a message before the program reads it, so the failed sends are not enough. We considered three places for copies.

| place | why not, or why |
| --- | --- |
| Leave them unconsumed for some seconds. | They fill the peer's window, which would limit one association to 2 MiB in that time. A successor would be given them all again. |
| The table. | A successor loads all of it before it serves: by our estimate 35 MB for 5 s of the rated load. And 5 s do not cover a slow backend. |
| The retained reads of `hitless exec`. | Chosen. They cost nothing at a takeover, and overflow to the disks. |

A run of those belongs to one program. So each copy names its leg, a death names the lost legs and ends the run, and the export joins the two. A takeover continues the run, or each would have left 550 MB for 72 hours.
`hitless exec` stops its program while the copies have no room. The proxy goes on without them, since a backend in a crash loop would otherwise stop the whole pool within hours.

**Who is the same peer?** We first took the address of the handshake. In 23 of the first 100 seeds a multihomed peer came back by its other address, and got another source port. It is now the sorted list of addresses.
Any one of them would not do, since a peer may list an address that it does not have.

**A message that was never sent** goes to the next backend, in the order of its TSN, which its context carries. If the old backend had fewer streams, the message has lost its own, and is listed instead.

## What was measured

All of it on one machine that a dozen builds shared.

| what | result |
| --- | --- |
| osmo-stp, freeDiameterd and Kamailio on Linux's SCTP (`tests/proxy/`) | Nothing lost or repeated through a power cut and a switchover, with stalls of up to 0.22 s. After a kill, all that was missing was listed. |
| Two AMFs of Open5GS, and UERANSIM | 36 of 36 UEs registered through two power cuts, two switchovers and a kill, on one NG Setup. UERANSIM ignores the Reset, so the kill cost 3 s. Before [DATA kept its source address](one-source-address.md), each takeover crashed an AMF. |
| `workloads/proxy.toml`, the rated load | None of 1,800,664 messages lost. The stalls were 355 ms at the power cut and 61 ms at the switchover. It failed its limit of 500 ms once, before any fault. |
| `workloads/proxy-rated.toml` for 8 s | **The p99 misses 10 ms:** 43 ms on four cores, and 23 ms on six. The rated load without the proxy had from 20 to 165 ms there. |

A message costs 26 to 30 µs of the processor, against 16 without the proxy, since it crosses SCTP, the log and the gate twice. The proxy's own thread takes a fifth of a core. It is the primary's loop that is full.

**A bug that only osmo-stp showed.** At a forced drain it saw one leg close first, and sent a DUNA on the other. The announcements of an M3UA backend that is being left are now dropped; its successor makes those that are true.
That first mend missed the DUNA itself, which `Classify` calls a *doubt* and not an announcement. It passed four runs of five only because osmo-stp mostly sees all the legs close at once. We had guessed at races with the new backend.
Doubts are now dropped too, from the moment at which the backend sheds its peers. The price: a true DUNA of that moment is lost, and the peer learns it from the new backend's answer to its next message or audit.

## A second reading

Someone who had not written the proxy read it, and its simulator's excuses, for ways to lose a message or a call. Each find has a test in `tests/proxy/bridge_test.cc`, and most have a mutant. The simulator's 200 seeds miss that of the quick restart, which only its scripted test catches.

**A forced drain lost messages in silence.** The guide advised `drain --force` for a program that hangs. Its kernel completes our SHUTDOWN with the messages unread, and the proxy took that for delivery.
The simulator could not see it, since it counted as read whatever a living program still held at the end of an association. It now stops a backend that has been left, and hangs half of those first.
The copies of every leg that we leave are now listed. That also covers what an STP drops because the destination's leg has closed first. To make that rare, no leg is closed until the backend has said nothing on any for 100 ms, or 1 s has passed.
The price is that a forced drain keeps a minute of the pool's copies, as a death does. In return, a leg that has carried no data now keeps none: before, any stranger whom a backend aborted did.

**Replays had no order.** An ASP that had left a context could displace the one that stayed, and two routes to one point code could change places. `hitless exec` had both rules in `RegistrationOrder`, which now serves both.

**One message could stop a pool.** A SIP request of 1 MiB that is nearly all Call-ID made an entry larger than the table takes. The commit was refused, the proxy began anew, and met the same message. A key over 1 KiB now counts as none.

**A backend that is back within 100 ms** had its peers closed, if it rejects checks or the end of its check was lost. The old rule closed a peer unless there was a sign of death. The new one closes it only on proof of life: the check's association is older than the leg, and outlasts it.
That is the cheaper mistake. A close that is taken for a death costs a replay, and a backend that means it closes again. The rule also mends a case that nobody had listed, in which a slow peer keeps the leg's end waiting in the mailbox until a successor has forgotten the death.

| we also considered | why not |
| --- | --- |
| Any older leg as the witness, for backends that reject checks. | One lost packet among hundreds, or one leg whose kernel still flushes its queue, would vouch for a dead process. |
| Close the check's association, and see whether that ends in order. | The kernel of a killed process answers a SHUTDOWN and heartbeats too. |
| Believe at once a leg that ends alone, while others stay. | We built that, to spare a close the 4 s in which a lost end is repeated. In 2 seeds of 8,000 the network lost the ends of the check and of the only other leg. A close that follows an ASP Down or a Disconnect-Peer still passes in 100 ms. |

The simulator's backends now reject checks in a quarter of the seeds. That showed a loss in 1 seed of 5,600: a peer aborted, its backend had just lost power, and it was back before we asked. Our own abort now lists the copies too unless the check has stood.
What is left: if a backend without a kernel's SCTP dies and is back within 100 ms of a peer's abort, its check has not yet noticed, and that peer's unread messages are not listed.

### Two finds of the last proofs

**A peer's close hid its backend's death** (`--class proxy --seed 4400003506`, 1 of 4,000). The backend was killed while messages were on their way. Its kernel acknowledged them, its ABORT was lost, and it completed its SHUTDOWN.
The peer had ended its own association meanwhile, and a SHUTDOWN after that was believed without the check. So those messages were neither read nor listed. Now only a leg without copies is spared the check.
The price is one handshake for the closes of each 100 ms, and a list that may be needless if a backend has just closed its check or refuses associations.

**A takeover made deaths count as being in a row** (`proxied.py --transport ip --seed 4102`). Three kills came 12 s apart, and the primary failed at each, so 14 peers were closed as the likely cause.
The count of moves was cleared only at the next death, by a timer that each successor begins anew. It is now cleared, and saved, as soon as a move has held for 10 s. Takeovers that are less than 10 s apart can still keep it up.

### A paused standby's late refusal

A standby that was paused for 1.2 s sent the refusal of an INIT after the primary had accepted its repeat, which has the same tag. The peer took that ABORT.

| remedy | why not, or why |
| --- | --- |
| The standby drops refusals when it wakes. | It knows only of long pauses, and can be paused between its look and its send. |
| Refusals leave only by the primary. | Without adoption they would come from an address that the peer has not dialled, and it would ignore them. |
| An INIT that the mate may yet refuse stays refused. | Chosen. The peer dials again with a new tag, as it would have if the refusal had been on time. The primary forgets a refusal 1 s after it, if its standby is then in sync. |

A primary can likewise be paused between its look at the lease and its send, and its successor knows nothing of that refusal. Only the fence stops it. Without one, 1 seed of 8,000 showed it (`--class proxy --seed 1914` at c944c324).
The network can also deliver a refusal late, as it can to any SCTP endpoint. In seed 3100006318 it doubled an INIT just as the pool began to listen, and the ABORT of one copy came 2 ms after the other's COOKIE ACK.
So the primary now gives no INIT ACK to an INIT that it has refused in the last 4 s. It stays silent, and does not refuse again: a repeat would have to bind in its turn, and would shut out for ever a peer that always uses one tag.
A peer that got the refusal draws a new tag, and waits for nothing. The refusals are in a hash table, since a crowd's INIT ACKs would otherwise each search thousands.

**What was left** was a change of primary between the two answers (`--seed 4844 --shards`), which [has been mended since](bug-successor-forgets-a-refusal.md). It is a bug and no limit, since a design could do better.
To log each refusal would let any stranger write to both disks. A successor that answered no INIT for 4 s would lengthen every takeover, to mend what needs a refusal, a copy, a delay and a takeover at once.
Seed 2112 fails in the simulator's own backend, which takes a late cookie of its killed process for a wrong one.

### Speed

`tools/speed.py proxy=N` on a second machine of 32 cores, with 2,000 associations, at 91948afe and c944c324. Its host took cores away in several runs, and those are in brackets.

| messages a second, cores | median, ms | p99, ms | µs a message, on the primary |
| --- | --- | --- | --- |
| 60,000 without the proxy, 4 | 2.5 to 2.8 | 4.7 to 5.5 | 21 to 23 |
| 20,000, 4 | 4.6 to 5.6 | 7.5 to 9.4 | 62 to 69 |
| 60,000, 4 | 9.8 to 10.6 (11, 38) | 15, 26, 28 (71, 854) | 35 to 37 |
| 60,000, 6 | 9.3, 9.8 (37) | 20, 25 (1,762) | 37, 39 |
| 100,000, 6 | 15 | 40 | 30 |
| 140,000, 6 | 30 | 77 | 23 |
| 180,000, 6 | 28, 39 | 42, 2,466 | 19 |
| 220,000, 6 | 80 | 2,013 | 17 |

The worst stalls at a power cut at 60,000 were 134, 217 and 241 ms (3,583 and 4,881). The first of those two had a quarter of its cores stolen. The second had 2% in the part that was watched, so **it is not explained.** Nor is one run at 30,000 with a median of 1.7 s.
Five more cuts on the shared machine, beside other work, stalled for 251, 252, 479, 572 and 1,401 ms, and lost nothing. We took it that four cores leave too little reserve, [wrongly](#the-long-stalls-were-a-healthy-backend-that-seemed-to-refuse) at least for the idle machine.
Two runs never ended, with messages missing, while the host stole much. A pause of 1.5 s of both gateways gave the same picture here: the carrier peers abort, and the drill does not count what the proxy lists. No association that lived lacked a message.

The plain relay (`proxy=N,baseline`) has one receiving thread. It carries 15,000 a second with a p99 of 1.2 ms and 41 µs a message, and collapsed at 20,000 in three runs of three. At 10,000 it takes 52 µs and 1.1 ms, and the proxy 79 µs and 5.9 ms. Those two rates ran on the shared machine.

**Why the p99 misses.** A message makes two trips through the loop, the link and a disk, each at twice the rated load. One trip at that load has a p99 of 11 ms. The proxy's own thread takes a quarter of a core.

| tried | result |
| --- | --- |
| Input gathers for 0.5 or 0.25 ms in place of 1.5 | The median falls by about 1 ms, and the p99 stays. The loop goes from 76% to 86%. |
| No copies (`retain_ms = 0`) | The same median and cost. |
| Six cores | The same, since the loop is the limit. |

What is left is a cheaper turn of the loop, or to give the proxy its messages before their commit, since its own follows in the same log. By our estimate the second saves a third. It would be a special case in the mailbox, and a deposed proxy must then never reach the new primary.

### The long stalls were a healthy backend that seemed to refuse

On the idle machine, at 0e21953c, two of eight runs of `proxy=60,cut` were 17 s late from their start, before any fault. The other six stalled for 147 to 245 ms.
In both, the rig's sockets lost about 15,000 packets in 2.5 s, and the rig used a third less processor time. In most of the eight, the log had a backend that became healthy half a second after the others.

The drill's backends abort a check at once. They have by then sent a heartbeat to the standby's address, and they reject the standby's answer with an ABORT that has the T bit.
That comes over the link, which the loop reads between its rounds, and so it overtakes the COOKIE ACK. The dial counted as refused, and the backend got no peers for 0.5 s, which is when all 2,000 dialled.
We infer the rest, since those runs' records were not kept: the few backends that were left got more than one process of usrsctp carries there, which the plain relay puts below 20,000 a second.

Now a dial passes over a rejection that comes to an address from which its cookie has not left. **After that, none of twelve runs had a backend down, and the worst stalls were 133 to 277 ms.**

| wrong guess | what showed it |
| --- | --- |
| One slow backend holds up the others. | With the busiest stopped for nine tenths of the time, the median of all messages rose from 8 to 10 ms. |
| The shards or the fair queue reorder a handshake's packets. | By reading, both keep the order. The log then named the packet: `the peer does not know it`. |
| A run that never ends has lost messages. | It was again a freeze of the whole machine, for 0.8 s, which carrier peers do not outlast. |

A pool does not spread its peers again when a backend comes late, since a move costs them their state. `hitless backends drain --force` does that.

### Where the 10 ms go

The capture has each inbound message on the wire twice, so it tells the pair's time from the rig's. These are the 5.2 s before the cut of `proxy=60,cut`, on the idle machine with four cores, in ms. Each figure is one run.

| | median | p99 |
| --- | --- | --- |
| from falling due to the wire, in the peer | 0.1 | 0.4 |
| **from the wire to the wire, in the pair** | 9.2, 9.5 | 20.9, 20.6 |
| in the backend | 0.2 | 1.4 |
| the whole way without a WAL, at 0e21953c | 6.7 | 10.4 |
| the whole way without the proxy, likewise | 2.6 | 4.6 |

So the disks take about 3 ms of the median, and two trips through the loop take 6. At a fifth of the load, a message takes 3.5 ms on the shared machine, against 7.5.
The proxy doubles the packets, to 75,000 a second each way. A round then lasts 1.5 ms, and the loop works for 1.1 of them, over half of it in the kernel.

**The p99 was the WAL's compaction.** Every 3 s it restated the pool's copies, in bursts of up to 8 MiB that each commit waited behind, for a quarter of a second.
A snapshot that only replaces a whole WAL now keeps no more in flight than the live log does, or 128 KiB, unless the disk is short of room.

| in the pair | median | p99 | µs a message |
| --- | --- | --- | --- |
| before | 9.2, 9.5 | 20.9, 20.6 | 34, 33 |
| **with the limit** | 9.5, 9.0 | **15.2, 14.1** | 35, 34 |
| and rounds of at most 1 ms | 10.4, 8.4 | 17.1, 13.5 | 40, 38 |
| 0.6 ms | 9.5, 8.7 | 17.3, 14.9 | 42, 40 |
| 0.3 ms | 9.6, 7.9 | 18.7, 13.0 | 42, 39 |
| 0.6 ms, and 32 KiB for the 128 | 8.1 | 13.2 | 38 |
| 0.6 ms, and no copies | 5.1 | 9.1 | 36 |

`ten=600,cut` waited 320 and 351 ms with the limit, and 356 and 366 without. Shorter rounds gain less than the spread between runs, and cost a sixth more, so they stay as they are.
On the shared machine, to keep the pool's threads from reading packets changed nothing (7.6 and 8.2 against 7.7 and 7.9).

**What stands in the way.** The first 3 s of a run are [the WAL's first life](rated-rounds.md), and 1 to 2 ms slower. After it the p99 of a quarter of a second is 11 to 14 ms, which is still a miss.
The run without copies is the one lead. It was a single run, and the shared machine showed only 1 ms of that gain. The copies' own code takes under 1% of the loop, so we suspect their bytes: fresh memory, and a WAL that grows into new files.
They could name the bytes that the log already has, in place of repeating them. That, or giving the proxy its messages before their commit, is a change of the mailbox's design.

### What must hold

The proofs are of a9be1ab4, on the shared machine. The speed is of the idle one, with this page's changes but before the last ones to the loop and the proxy.

| must hold | verdict |
| --- | --- |
| osmo-stp, freeDiameterd and Kamailio through a power cut, a switchover and a kill | **Held:** `proxy_servers`, with stalls of up to 0.36 s. |
| Two AMFs of Open5GS on Linux's SCTP, with UERANSIM | **Held:** 36 of 36 UEs on one NG Setup, through two power cuts, two switchovers and a kill, as in two runs just before. UERANSIM ignores the Reset, so the kill cost three UEs 3.3 s, and one that it caught amid its registration 25 s. Open5GS had one change, a new HTTP connection for each request to its core, since Debian's curl fails to reuse them. |
| `tests/promises` judges both legs, and the drill has a workload | **Held:** `proxied.py` with seed 4101 over UDP, and 4102 over IP. The second had failed before [its mend](#two-finds-of-the-last-proofs). |
| The simulator | 2,999 of 3,000 seeds of `--class proxy` from 4400002000 pass. Seed 4400004753 fails as 2112 did, in the simulator's own backend. |
| The rated load with a p99 under 10 ms | **Missed:** [about 15 ms](#where-the-10-ms-go), and 21 before. It held at a third of that load. |
| Under 500 ms through a power cut | **Held** in twelve runs of twelve, with 133 to 277 ms. Only two of them had today's settings, with 135 and 251 ms. The others varied the rounds, the compaction or the copies. |
| The highest rate, and the cost | 140,000 a second on six cores, and 180,000 in one run of two, [at c944c324](#speed). The plain relay's is below 20,000. A message costs 34 to 35 µs at the rated load. |
| A newcomer has a pool in ten minutes | [The commands hold](newcomers-trial.md), but no person was timed. |
| A bad pool is refused with its line and the remedy | **Held.** Of 29 variants of a pool's file, 12 gave the same result, and 17 were refused with their line. The broadcast address of a `service` network is refused. That of a network behind a router cannot be known, and its backend is only reported as down. |

### The tests that had changed

- The excuse for a peer that outlives its leg covered every noisy seed, and missed an ABORT that was lost with the primary's power (seed 8161). It now needs the backend to have been sent a packet after its end, or to reject checks.
- `proxied.py` excuses a killed backend's message only if no SACK covered it, which is stricter than before. The SIP client's second dial and the Diameter server's dropped answer change nothing that is asserted.
