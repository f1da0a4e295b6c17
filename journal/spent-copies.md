# A copy that its primary has left behind

**Decision.** The arbiter's record bounded how far a lone primary's application might have committed. A stale copy used that bound to hold
back messages that it might otherwise have repeated. That stopped most repeats, at the price of giving up some messages that nobody had
read.

This design was replaced by [the spool](spool.md). It is last in the tree at `4f1461a`.

**The problem.** A standby is paused or cut off, and dropped. The lone primary's application goes on committing. Then the primary is
wiped or stays away, and the standby's copy is salvaged. It holds as uncommitted what the dead instance has long since committed, and
gave it to the twin again, flagged. Three of 200 random double-fault workloads failed so, and a drill made for it repeated 699
messages. A deposed primary whose successor is wiped is the same case. Nothing on the surviving machine can know better, so the
arbiter has to. The code is `src/pair/spent.h`, and `IsInDoubt` in `client/core/history.h`.

| option | |
| --- | --- |
| A stale copy gives a new instance nothing | Throws away a backlog of gigabytes that nobody has read. A copy often cannot tell that it is stale either |
| Record each commit | Exact, and puts the arbiter on the data path |
| Never *offer* beyond a horizon in the record | The horizon has to cover the library's 16 MB buffer even for a reader that has stopped. And a swap that lands late carries a horizon that offers have passed meanwhile |
| **Release nothing while a *commit* is beyond the horizon** | One test at the gate, of the state against the record, so no race between swaps matters |

Only the last was built. The swap that drops the standby, or takes over, carries the first horizon, so the usual failover waits for no
other. With up to 1,024 deliveries uncommitted it says at once that all is spent, and the arbiter is needed no more. With a backlog it
begins at the last commit, so a stopped reader loses nothing, and then runs ahead by a sixteenth of what is left: under 300 swaps for 16
million messages.

**Who skips is the library's matter,** since only it knows whether it has seen where the mailbox stood. An owner that survives reads
on from its own cursor, as before. To a new instance, what may be spent is a hole like [any other](salvage.md): if the primary returns
with its WAL, that fills it exactly. If that WAL was still filling, its last commit says where to read the stale copy from.

**A survivor may be wrong about being one.** A twin that slept with its machine does not know that it was deposed, and the node that
could tell it is gone. So the record also names the last instances that lost their mailbox, and every `Role` repeats them. That costs a
lone primary one swap, beside its WAL's sync, before a new owner hears anything.

**Without the arbiter** the primary goes on and says so (`ahead_of_record`). A standby in failsafe mode cannot tell "the primary
died" from "I was cut off, the primary went on, and then died". To skip would lose messages after two failures, to save a repeat after
three. To make the primary wait would defeat that mode. So that repeat remains.

## What the simulator found

Its check now forbids consuming a message again after a confirmed commit, flagged or not. With the skipping taken out, 4 of 8,000 seeds
fail it. With it in, the first 200,000 seeds showed:

- **A node's own WAL can be the stale copy,** with no damage to the disk: the WAL was void once the standby was admitted, and a
  power loss undid its removal. The record now keeps the last WAL of a lineage that has ended, and any other or shorter one is spent.
- **A standby skipped what nobody had committed.** Heartbeats do not carry this part of the record, and it had kept that of an earlier
  one, from before its admission. It now salvages only on the arbiter's own word, and a record that names a standby has no horizons.

Later ranges showed two more, each in some 100,000 seeds:

- **The first mend lost a good WAL's messages.** On the mate's word for the end of the lineage, the last WAL looked like none, and so
  like another. A paused mate's record, older than the WAL, did the same. Only the arbiter's own word now counts, and unknown is not spent.
- **An owner that was deposed while the pair was protected** was in no record, and outlived both copies. The standby now keeps the
  names too, from the log, and its takeover records them.

A deposed primary's copy also gave its next owner the checkpoint of commits that it had never accepted. It now gives none if the record
names its owner as deposed.

We first skipped only messages, and a random workload then had seven sends listed as failed twice. Those notices are skipped too, and
the `Down` says that sends may be missing.

One repeat is a choice. A backlog that nobody has read is handed over at once, even while the primary is silent. If that primary was only
paused, its twin may then commit the same messages there. Keeping the backlog back would prevent that, and throw it all away whenever the
primary is gone for good. We tried having the retired node record whom it deposes. That did not help, since the stale copy often
does not know the primary's last owner, and it is not in the code.

The fullest record did not fit the embedded arbiter's datagram, because a swap carries a second copy for the history. Hence the small
limits. A fourth application with a backlog has it given up at once.
