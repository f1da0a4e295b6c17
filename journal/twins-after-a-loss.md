# Twins after the state is lost

With an application on each machine and every copy of the state gone, the judge failed runs that we could not explain. We read the
instances' records beside the arbiter's history, and then drew workloads to provoke more of it: two machine faults close together, most
with twins, and churn, stopped readers and arbiter faults among them.

| seen | the truth | mend |
| --- | --- | --- |
| A commit was confirmed to a deposed twin, and nobody inherited it | The library's fault. When it gives up on a lineage it must release whoever waits for a request, and it did so by calling the request safe. The caller could hear that before it heard `Lost` | `AwaitAcceptance` says `kStateLost`, and `kOk` only once the checkpoint is in a new lineage |
| Messages "never sent" arrived | Two sends under one id. A twin that is cut off with a lone primary goes on sending, while the other machine's twin starts afresh on the same schedule | After a loss the drill's application uses ids of its own. The judge could then stay as it was |
| A stale twin became the owner | No fault. It slept while its twin took over and was wiped, so nothing remained that could depose it. It asked for the new lineage's empty mailbox within the 250 ms that a returning owner is given. It was told `Lost`, and its checkpoint was the best there was. Waking 0.1 s after the fresh start, it won 2 runs of 2; 0.5 s after, none of 5 | The judge reads the rest of its record as a tenure that starts afresh |
| A twin resumed from an old checkpoint | A dropped standby's salvaged copy, followed at once by `Lost` | Judged as no checkpoint is: only with that notice, and a new lineage in the record |
| Sends were neither received nor listed | The standby had restarted, and the isolated primary was wiped later, under a record that still named both. The judge counted the restarted standby as a copy | It does not |
| After a fresh start, associations that we had dialled carried nothing inbound | Our INIT restarted usrsctp with data in flight, and it goes on counting that data. Waiting 1.5 s before dialling had only hidden it from peers with short timers | A SACK after each dial, unasked. Two of the three workloads then passed |
| Once ids were distinct: 20 sends neither received nor listed | They were listed, to a successor that had never known their association, and the drill's application could not say whose they were | The send's context names the association |
| (our first, wrong guess at those 20) | A real fault all the same. On giving up a lineage, the library let its mailbox drop what open commits had consumed. If the instance then died or was deposed, those commits took effect nowhere | The deliveries stay until the checkpoint is safe in the new lineage |
| A stale copy came back later, and "forgot" commits | It is not the lineage's last word | If every good copy was destroyed, the judge lets confirmed commits stand |

## Not mended

- In 2 workloads that we traced, a few usrsctp associations that our dial restarted still never sent again. Our guess is that they had messages queued and
  not yet sent. Nothing on the wire tells such a peer from an idle one.
- A stale copy hands over, flagged as maybe seen, a few messages that a dead instance had committed later (4 workloads). The judge calls those
  duplicates, and we left it so. To withhold them would lose messages whenever that instance had *not* got that far.
- A peer gives up on its own graceful close during a long outage (6 workloads). We read its SHUTDOWN late, and it answers our SHUTDOWN ACK out of
  the blue, just as if its SHUTDOWN COMPLETE had been lost. Every message was acknowledged both ways, so the application hears of a shutdown, and the
  judge misses a notice of failure. We tried calling it an abort if it answered our first SHUTDOWN ACK. That cured three of five, and on a
  network that loses and duplicates it called a graceful close an abort, so it was taken out.
- Four more workloads in which the gateway dials failed at the end, and were not traced. Three look like the first item; in the other a message waited 46 s.

About 740 workloads were run in all, on the code as it changed. Of the last 80, 77 passed.
