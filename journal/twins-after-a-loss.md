# Twins after the state is lost

**Decision.** When every copy of the state is lost, the library tells a waiting caller so, and never calls its commit safe. After a cold
start the gateway aborts the first association that it dials to each peer, because that may be a restart in disguise. A close that only the
peer saw fail may be reported as graceful, since no packet tells the two apart.

[The spool](spool.md) has since changed what an application gets after such a loss.

*Twins* are two instances of one application, one on each machine. With twins, and every copy of the state gone, the judge
failed runs that we could not explain. We read the instances' records beside the arbiter's history, and then drew workloads
to provoke more of it: two machine faults close together, most with twins, and churn, stopped readers and arbiter faults
among them.

| seen | the truth | mend |
| --- | --- | --- |
| A commit was confirmed to a deposed twin, and nobody inherited it | The library's fault. When it gives up on a lineage it must release whoever waits for a request, and it did so by calling the request safe. The caller could hear that before it heard `Lost` | `AwaitAcceptance` says `kStateLost`, and `kOk` only once the checkpoint is in a new lineage |
| Messages "never sent" arrived | Two sends under one id. A twin that is cut off with a lone primary goes on sending, while the other machine's twin makes a cold start on the same schedule | After a loss the drill's application uses ids of its own. The judge could then stay as it was |
| A stale twin became the owner | No fault. It slept while its twin took over and was wiped, so nothing remained that could depose it. It asked for the new lineage's empty mailbox within the 250 ms that a returning owner is given. It was told `Lost`, and its checkpoint was the best there was. Waking 0.1 s after the cold start, it won 2 runs of 2; 0.5 s after, none of 5 | The judge reads the rest of its record as a tenure that makes a cold start |
| A twin resumed from an old checkpoint | A dropped standby's salvaged copy, followed at once by `Lost` | The judge treats it like a start with no checkpoint: it is allowed only with that notice, and a new lineage in the record |
| Sends were neither received nor listed | The standby had restarted, and the isolated primary was wiped later, under a record that still named both. The judge counted the restarted standby as a copy | The judge no longer counts it |
| After a cold start, associations that we had dialled carried nothing inbound | Our INIT restarted usrsctp with data in flight, and it goes on counting that data. Waiting 1.5 s before dialling had only hidden it from peers with short timers | A SACK after each dial, unasked. Two of the three workloads then passed |
| Once ids were distinct: 20 sends neither received nor listed | They were listed, to a successor that had never known their association, and the drill's application could not say whose they were | The send's context names the association |
| (our first, wrong guess at those 20) | A real fault all the same. On giving up a lineage, the library let its mailbox drop what open commits had consumed. If the instance then died or was deposed, those commits took effect nowhere | The deliveries stay until the checkpoint is safe in the new lineage |
| A stale copy came back later, and "forgot" commits | Those commits came after the copy was made, so it says nothing about them | If every good copy was destroyed, the judge lets confirmed commits stand |
| An association of a lineage that lasted 0.2 s was never reported | The owner had not yet dialled that node again, and heard one `Lost` for two lineages | A second `Lost` whenever the epochs leave room for a lineage that it missed |

About 740 workloads were run for these, on the code as it changed. Of the last 80, 77 passed. The rest of this page is about the others.

## Dialling a peer that remembers

After a cold start our INIT restarts any association that the peer has not yet given up, and nothing on the wire says so. We had
guessed that usrsctp then stuck on messages that it had queued. The captures showed three other things.

| seen | the truth | mend |
| --- | --- | --- |
| It never sent again, in spite of our three SACKs | Each travelled behind our Set-Primary and its AUTH chunk. It answered nothing that came behind an AUTH chunk, and everything that came alone | Nothing is bundled behind an ASCONF that is repeated. The first ASCONF still has a SACK behind it, which a takeover needs. Both traced workloads passed |
| It took none of our DATA, and told its program of no restart (20 KB messages, a 16 KB window) | We think that its socket was waiting for the rest of an old message | After a cold start, each dial's first association is aborted once it is up, and dialled again. That costs `redial_after`, a second, and one more `Up` and `Down`. It also gives AUTH back, and so steering. Doing it only for peers with ASCONF left this workload failing |
| One association of 60 never came up | It sent its INIT ACK to the old association's primary address, which was dead. Its old DATA did reach us, but we were in COOKIE-WAIT and discarded it for its tag | Such a packet is out of the blue, and draws an ABORT. The wait is still as long as the peer's backed-off timer |

## A close that only the peer saw fail

A peer gives up on its own graceful close during a long outage. We read its SHUTDOWN late, and it answers our SHUTDOWN ACK out of
the blue, just as if its SHUTDOWN COMPLETE had been lost. The application heard of a shutdown, and the judge missed a notice of failure.

We first tried calling it an abort if it answered our first SHUTDOWN ACK. That cured three of five, and on a network that loses and
duplicates it called a graceful close an abort. No rule can do better: the two histories put the same packets before the gateway, RFC 9260
(8.5.1 C) says to accept that one, and a takeover in the middle of any close produces it too. Every message was acknowledged both ways,
and the end was reported. So the judge was asking for the impossible. It now accepts the graceful notice if the workload had ordered
the close and the capture shows the peer's own completion. It still counts a restart. All six workloads passed.

## Not mended

Of 200 new workloads on the mended code, 197 passed. The other three had duplicates, of 1, 2 and 7 messages. We did not trace
them, and take them for a stale copy that repeats messages. That has [since been fixed](spent-copies.md), and so has the
stale twin above, which the record now deposes. What remains:

- On a network that duplicates, a second copy of our COOKIE ECHO can reach the peer after we have aborted that first dial. The peer
  opens the association again, and is aborted out of the blue. Nothing was accepted on it, but the judge counts a failure that the
  application never heard of. One of 200 later workloads failed so.
- If the arbiter is wiped as well, one twin can read the old copy while the other makes a cold start. In one of 200 later workloads the judge then
  missed five sends. The one that we looked at was made in the instant of the power loss, and we think that none was ever accepted.
- Only the primary that made a cold start aborts its first dials. A successor that takes over before they are up does not, nor does a
  pair whose arbiter was wiped too. A usrsctp peer that they restart cannot be steered.
