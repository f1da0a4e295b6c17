# A send whose notice another owner may have had waits for the seal

When a lineage ends, the library no longer returns its relayed sends, and those of its earlier ownerships, at once. It waits for the seal, leaves to the spool each one that the sealed copy had carried out, and returns only the others.
An owner that was silent first asks the next primary whether it had been deposed, and if so it gets `Deposed` and not `Lost`.
If nobody can tell it yet, [all that it has buffered waits for the seal too](#a-silent-owner-waits-for-the-seal).

## The problem

Such a send's failure goes to whoever owns its association. The sender keeps a copy in case every disk is lost, and frees it when an inquiry says that the notice is committed. If the lineage ended before that inquiry, the sender returned the send too.
Random overlapping faults showed it in 4 of about 120 runs, with every disk intact. While I scripted those, three more ways to the same repeat turned up.

| history | what came twice |
| --- | --- |
| A paused owner missed its deposition, and its twin committed the notices. | Each of its own sends came back after `Lost`, **unflagged**. If it had not yet taken its `Resumed`, it was also told of associations that the twin had seen end. |
| A worker relayed a send and fell silent before it heard of the acceptance. | The same as above, and no inquiry could have known. |
| A worker committed a notice as the lineage ended, so that no gateway had the commit. | The spool gave it again, since the reports named only messages. |

All but the last have one cause: the library took its own record for the truth, where only the latest copy knows.

## The options

| option | outcome |
| --- | --- |
| Hold the notice back until its sender has freed its copy. | Rejected. A silent sender would hold up another worker's association, and to give up on it brings the bug back. |
| Always leave them to the spool. | Rejected. They are the last copies if the disks are lost, and the simulator demands that a living sender gets them. |
| Put them into the `CommitReport`, and let the spool's reader merge them. | Rejected. No spool is offered if nothing is left of the lineage, and a report has a limit. |
| Compare a log index or a count of requests from `Accepted` with the seal's. | Rejected. It says nothing of a send whose acceptance was never heard, and an older epoch's copy can have a higher count. |
| **The seal lists each recent owner's last request.** | Chosen. The mailbox had that list already, for depositions. It is exact for accepted and unaccepted sends alike, and the data path has no new field. |

A copy that is not sealed never makes the library drop a send: a deposed primary's may have requests that its successor lacked. It does count as evidence of a deposition, if it is of the owner's latest epoch.
`AskKept` now goes to the spools' coordinator like the other requests, so the server no longer copies that list for each `Role`.

## What it costs

Those notices come with the spool, or after `Resumed`, and wait while the spool waits for a machine. If the sealed spool is later destroyed on both disks, they are lost with it, and that is told as `damaged`.
An owner that was silent moves to the next lineage one round trip later.

## A living twin tells of the deposition

[The outside check](breaking-the-data-path.md#the-find-a-paused-twin-keeps-what-its-successor-has-committed) found a paused owner that kept what its living twin had committed. The only copy that showed its deposition was on the absent machine.

| option | outcome |
| --- | --- |
| Hold a silent owner's buffered messages until the seal. | Rejected. Every owner is silent over a cold start. The messages stand ahead of `Lost` and `Resumed`, so new calls would wait too, or the promised order would break. |
| Compare generations. | Wrong guess. They grow only for workers, and one seat can pass on while the others keep theirs. |
| Take a higher accepted request as proof of a later owner. | Rejected. After a rollback an earlier owner can have one, and the last owner would then drop the last copies. |
| **The twin names its predecessor.** | Chosen. `Attached` gives it that name and that owner's last request, and has passed the gate. So the evidence is exact, and equals the `Deposed` that was missed. |
| A lone primary records each deposition in the arbiter. | Not built. It is what would mend the rest. |

The twin gives this `Succession` to a later lineage's primary, in the place that its `CommitReport` takes once there is a spool. So the gateway and the frames are unchanged, and an older reader skips it as too short.
The silent owner asks for the reports together with `AskKept`, which costs one more round trip for each other instance. It waits for nobody. My first version asked only after `Kept`, and so cost an owner without a twin a round trip too.

The repeat remains for workers, and if the direct successor has died, has since succeeded someone else, reports after the question, or is offered an earlier lineage's spool. An owner that woke before the new primary began races with its twin.

## A silent owner waits for the seal

We had called the rest a limit, by this proof. The owner, the new primary and the arbiter have the same state whether or not a twin took over while the old primary was alone. To return a send repeats it in one history, to drop it loses it in the other, and to wait breaks the order that the guide promised.
The last step was the flaw: the order is ours to choose, and a repeat is worse. So **what the library has not given out when a silence begins is given only on the sealed copy's word** (`client::LastCopies`).

| the sealed copy | its messages | its failure notices |
| --- | --- | --- |
| has offered them all, and shows no later owner | left to the spool | given by the library |
| shows that it was deposed, or has been partly released by another instance | left to the spool | left to the spool, as far as the copy has carried them out |
| lacks some, since a disk is lost or a machine was given up | given by the library, flagged | as above |

They wait in their place for up to 1 s, and not at all if `Role` says that the spool waits for a machine. So an ordinary reboot keeps the old order. After that `Lost`, each `Down` and `Resumed` go ahead, and the `Down` says what may be missing.
Last copies then come as a spool of the library's own. Its release is recorded in the pair's log, so the pair's spool leaves those messages out.

| option | outcome |
| --- | --- |
| A lone primary records each deposition in the arbiter. | Rejected. A twin's takeover would wait for the arbiter, and an arbiter that is wiped still needs the wait. So it adds a mechanism and removes none. |
| Hold `Lost` back until the seal. | Rejected. New calls would wait for an absent machine. |
| After any silence, leave all that the copy has carried out to the spool. | Rejected, though it is the least code. Every owner is silent over a cold start, so a program that reads no spools would never hear of a failed send. |
| Give late last copies as events. | Rejected. Nothing of an ended lineage may follow `Resumed`. |
| Set them aside in the pair. | Rejected. It needs an operator where none was needed. |
| **Wait, in place and then aside.** | Chosen. `SendsInDoubt` became one case of it. |

It mends one more repeat, which the old rule allowed and no list had: the owner is paused over the lineage's end, its twin releases its sends from the spool, and the library then gave them again. `Kept` now says whether a spool was read.

The first version had four faults, which the simulator and an outside tester found within the hour.

| fault | mend |
| --- | --- |
| The library's own spool could be announced between `Lost` and `Resumed`. | It follows `Resumed`, unless the instance has stayed a twin for 1 s. |
| After a machine was given up, a twin released 538 messages from the older copy, and the woken owner got those again among its 1,460 last copies. | `Kept` brings the names that are released. How far the copy had offered would not do, since it also holds messages that were offered only later. |
| An instance was paused with its own spool unread, and its twin released the same messages from the pair's. | It goes on asking while it has one, and after a silence reads only once it has an answer. |
| A gateway's `Down` that waited in the library stood ahead of the notices that were held back, and did not say so. | Each `Down` that still waits is marked. One that the application has already received cannot be. |

**What it costs.** While a machine is away, a program hears of its failed sends only when that is back or given up. If the process ends meanwhile, its unaccepted sends go with it, and so do its last copies if that machine's disk is lost too. The `Down` has warned of both.

## One instance at a time

One repeat was still open after that. A machine is given up, a twin releases the older copy's messages, and that lineage ends too, all while the holder of the last copies is paused. The holder then got them again.
**We had guessed that the names were not passed on to the third lineage. They were.** The library believed the first answer that it got, and the third lineage had not yet read the second's log.
The expected failure had modelled another history: it threw the second lineage's log away, and then nobody can know.

Each earlier mend had brought the next repeat, so this time we wrote the rule down, and read the code against it.

> One instance at a time gives its application what a lineage has left, and it gives nothing that another has released.

| what broke the rule | mend |
| --- | --- |
| An answer counted as soon as it had the lineage's own seal, and for a spool of the library's even without one. But the releases are in *later* lineages' logs. | Only a final answer counts: every ended lineage is sealed, and every recorded release is settled. |
| A twin had been told of the pair's spool, and had not yet released it. The holder woke and gave the same items. For notices this needed no lost disk. | The reader tells every node of its claim (`ClaimSpool`). The holder leaves to it the notices that the spool has, and its last copies wait until the reading has ended. |
| The primary restarted, and heard the holder's question before the reader's claim. The 1,701st random history showed that. | No answer is final while the mailbox's owner has yet to attach. |
| The application had taken its `Lost`, and was paused before the notices behind it. Those were never doubted. It needs no lost disk, and took 7,000 random histories to show. | A loss counts as waiting for as long as any of its notices does. |
| A worker's own spool began again when the workers changed, and was not called `late`. The simulator found that. | It is. |
| The sealed copy was a stale primary's, with a change of owner that never held. The library left it the earlier messages, and gave the later ones ahead of them. The simulator found that. | A deposition drops no message by itself. If that copy lacks some, they all come as the library's own spool, whose release the reader heeds. |
| A reading left out what had been released when it was *opened*. The holder then released its own spool, and died before it had reported. | The reading takes the releases anew with its first block. |
| A conclusive seal forgot its names. But a disk can vanish within the last second, and the older copy may hold messages that it had not offered, so no number accounts for them. | The latest 16 lineages keep their names, as far as they fit one answer. |
| Notices that had been decided, and not yet taken, outlasted the next silence. | They go back, and are decided again. |
| A hang was doubted once, at its start, and the reader went on only after that. | The library keeps asking while the application hangs. To read its own spool counts as work. |
| A gateway's notice that the older copy lacked was given, though a twin had released the same send from the spool. | The answer has the sends' names too. Such a notice also waits while the spool is being read, which only the random histories showed. |
| After a partial release the holder dropped all that the copy accounted for, and gave the later messages ahead of those. | Until all is released, only names drop a message. |

The claim works like Dekker's flags. The reader claims, and then looks for instances to wait for. A holder reports that it has something, and then asks for claims. If each sees the other, the reader gives way.

| option | outcome |
| --- | --- |
| Last copies always wait until the pair's spool is released. | Rejected. It needs no claim, but a program that reads no spools would never get them. |
| A fact in the log says that a spool is being read. | Rejected. It puts a commit before each reading, and must be taken back when the reader dies. |
| The claim begins with the first `Read`, and not with `Spooled`. | Rejected. The reports would have to be gathered twice, and the second set would not fit the checkpoint that `Spooled` has given. |
| Compare the sealed copy's last delivery, and keep no names. | Rejected. Messages that are not yet offered get new numbers when the order is made fair. |
| **The library tells every node of its claim.** | Chosen. It outlasts a takeover and a lineage, and ends with its instance. |

**What it costs.** A program that reads no spools does not hear of its accepted sends' failure if it slept while its twin was told of the spool. They stay in that spool, as if the instance had died.
The log keeps up to 3 MB of names.

**The test.** `LastCopiesHistory.*` plays random histories of three instances, and demands that each message and notice is kept exactly once, and never given after that.
The first mend failed 3 of some 12,000, and the second none of 20,000. Three of eight planted bugs survived the 300 that `make test` plays, so those three have scripts. The histories have no workers and no takeover, which the simulator and the outside check cover.

An outside tester's storms then showed two things that we left. A worker that was deposed before its commit threw away notices that need no commit, as the guide had told it to; the guide now excepts those.
And a woken owner can get a gateway's `Down`, unflagged, that its twin has committed. It would otherwise get the library's `Down` for that association.

**One repeat of notices is open.** A lone machine boots twenty times while the first spool waits for its mate. At the seal the living owner gets its held notices, and 25 of them again from the oldest spools (`overlap.py --sealing`, "twenty boots").
It passed before only final answers counted. The library remembers what it has returned for 16 lineages, and `Kept` lists 16 seals.
We tried to leave a forgotten lineage's notices to its spool. That left 12 repeats, whose cause we did not find. It could also lose notices, since `losses_` reaches one lineage further back than `Inbox::returns_`, and a reading leaves out the sends of a loss that it knows. So it was not kept.
The mend should keep both records for as long as a lineage has a batch or a spool, and have `Kept` list the seals that were asked about.

**What else is left** are limits: what a silent instance has in hand, [a lost send that two workers have](limits.md#two-workers-both-get-a-lost-sends-notice), and [a sleep that is longer than the pair's memory](limits.md#an-instance-sleeps-for-longer-than-the-pair-remembers).
