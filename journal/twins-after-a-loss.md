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
| After a fresh start, associations that we had dialled carried nothing inbound | Our INIT restarted usrsctp with data in flight, and it goes on counting that data. Waiting 1.5 s before dialling had only hidden it from peers with short timers | A SACK after each dial, unasked. Both workloads with small messages then passed |

## Not mended

- With messages of 20 KB, a few usrsctp associations that we restart still never send again. Our guess is that it was in the middle of a
  message. Nothing on the wire tells such a peer from an idle one.
- A stale copy hands over, flagged, messages that a dead twin had committed later. The judge calls those duplicates, and we left it so.
  To withhold them would lose messages whenever the twin had *not* got that far.
- A `carrier` peer aborted its own graceful close towards the dead address. The survivor then finished the close, with every message delivered,
  so the application was told of a shutdown and the judge of a failure.
