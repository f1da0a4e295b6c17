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
And a successor replaced its predecessor's check, and so missed a kill and restart of 30 ms during the takeover; it now inherits that association. What is left: a backend that rejects checks, and is back within 100 ms, has its peers closed and not moved. So has one that is back as soon, if the network loses the end of its check.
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

## Tests that changed after a failure (not yet checked by another)

- On a noisy wire, the simulator lets a peer outlive its leg if a new leg has its source port. In seeds 10889, 22445, 22516 and 22768 the backend's ABORT was lost, and the peer was moved.
- The SIP client of `tests/proxy/` dials again if its kernel still holds its port. It used to crash.

**Open.** In `--class proxy --seed 31431`, on a build just before f58302dc, a standby sent the refusal of an INIT after a pause of 1.2 s.
The peer had meanwhile connected with the same tag, so it took that ABORT.
Found by reading, and not yet shown: the proxy does not order its replays by `Replay::MustFollow`, as `hitless exec` does. So the replay of an ASP that has gone inactive could override the active one, if it comes later.

## A lead

At a forced drain, DATA that reaches the old STP just after its destination's leg has closed could be dropped there and not listed, because `Fate::kLeft` does not call `NoteLost`. This is from reading, and no run has shown it.

On an idle machine with four cores for each gateway, at 97531a1b, `proxy-rated` had a median of 8.9 ms and a p99 of 26. `proxy` passed, with stalls of 286 and 66 ms.
