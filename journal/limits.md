# What no design can remove

Not all of these proofs have stood: see [the challenge](limits-challenged.md).

Some losses, repeats and wrong answers remain because the program that must decide has the same evidence in two histories that need opposite decisions.
Each section gives the two histories, the choice that we made, and what a design could still improve. [docs/failures.md](../docs/concepts/failures.md#limits-that-no-design-can-remove) states each for users.

The proofs assume only this. Messages are stored on the pair's two machines, and an application may run on them too. Any process can be paused, and any packet delayed, for any time.
A message that was SACKed must reach the application if a copy survives, without waiting for a machine or a process that may never return.

## Every copy is destroyed

The standby dies. Traffic must go on within 3 s, so the primary SACKs a message that only it holds. Then it is lost with its disk, before the application has the message.
The survivors are now in the same state as if the peer had sent another payload, and the peer has freed its copy. Nothing can deliver it.

- To SACK only what the application has consumed moves the only copy into the application, which may be on the same machine. It also makes a peer abort whenever the application is slower than the peer's timers.
- A third copy, as at the arbiter, is a third machine. The same history then takes one failure more.
- With `wal.always = false` both memories are all the copies, by the operator's choice.

The application is told by `Lost`, and by `inbound_may_be_missing`.

## A lone primary that is cut off together with its application

This is now [a bug, partly mended](bug-two-primaries.md). The argument holds only where no network joins the machines, and a lease would avoid it.

The primary, some peers and one instance of the application hear each other, and nothing else.

1. The standby and the arbiter are dead. The calls are being served.
2. Both are alive. They give the lineage up, and tell a twin `Lost`. Later the primary is lost with its disk and its instance.

The primary receives the same in both. The standby receives the same in the second as in a third, in which the primary is dead for good.
Version 1 promises that the first stops nothing, and that the standby starts afresh in the third (P22 and P35 of tests/promises/promises.md). So in the second, messages are SACKed after the only `Lost`, and nobody is left who could give another.
A lease would stop every lone primary of a fleet 15 s after it has lost a site and etcd's quorum, until somebody mends that.

**What a design could improve, and has.** Without its application the primary serves no call, so it then takes nothing ([the options](cut-off-primary.md)). A sole instance therefore gets its `Lost` after the last message was taken.

## Two logs that have both forgotten

This is no limit any more. A site that loses power need not keep its associations, so [nothing resumes without proof](proof-only.md).

Both machines of a pair lose power, and both return with a whole log that ends at the same stamp, beyond the record's mark.

1. The power failed at that stamp.
2. It failed a moment later. Both disks have lost their last syncs or were put back; or one was, and the other was late.

The disks, the arbiter and the empty memories are the same. A site that loses power must keep its associations, so the log is resumed in both. In the second, a commit of that moment is undone,
and a send that stays in the network until 4 s after the boot can take a new one's TSN, unnoticed if the SACK that lists the duplicate is lost too. The application gets `WalResumed`, and each peer or application that knows better ends what it knows of.

- This is a limit only given that demand. Never to resume after a boot is exact, and [was built](resumption.md).
- To wait for both disks leaves two that forget together, as two of one model do. To write to the arbiter before each release stops the traffic whenever that is away.
- A WAL of version 1 has the same two histories at its upgrade, which must keep a single gateway's calls. That version notes outside its disk only [when it began](resumption.md#the-wal-of-version-1). So its last write looks like that of a `cp` which has put a backup there since it died, in the same boot.
- A duplicate that the network made draws the same SACK as a forgotten send, so for two minutes it ends the call.
- With the arbiter away and only one disk working, the end of an association is on that disk alone. The second history would revive its backlog, so that is called *unknown*.
- A closing peer that answers only with SHUTDOWN does so alike if it has no gap, and if it holds a forgotten send and its SACKs are lost. So its waiting sends come back.

## Every witness is put back

A lone primary is paused or cut off, and keeps its process.

1. Nothing else happens.
2. Its mate ends the lineage and dies, and the arbiter is put back under its old identity. Or a single gateway's machine is restored with its memory.

The primary finds the same in both, and must go on in the first. One whose process was down for as long is not in this limit: it needs its mate's vote. An application that was told of the end says so, and the lineage then ends again.

## A stale copy repeats its last commits, if the record is lost too

The primary writes a commit to its disk and dies. The standby takes over, and is then lost with its disk. The application's process dies too.
The swap of the takeover has noted where the standby's log ended, and the spool then has [either the checkpoint or the messages](resumption.md#where-an-epoch-ended). But the arbiter is wiped as well.

1. The standby had the commit, and said `Accepted`. The application has acted on the messages.
2. It had not. An application that acts on accepted commits has not acted.

The primary's disk is the same, and it is all that is left. In the second history the messages must come, so they come in the first, flagged and under their names.
The checkpoint cannot be made to agree with them: in the first history this copy is the only record of an accepted checkpoint. Writing to one copy before the other only moves the doubt to the first.
`InexactOneHasItsLastCheckpointAndAlsoTheMessagesThatThisCovers` and the test after it pin both. [An earlier entry](bug-spool-leaves-out-or-repeats.md) has the attempts that failed.

## A restarted process gets again what its predecessor committed

The standby is dropped, and keeps a copy with a message in it. Then the primary, its disk and the application's process are lost.

1. The application had committed the message.
2. It had not.

The standby's copy is the same, and the new process has nothing. So the message comes again, flagged. Only storage of the application's own can tell the histories apart, and the `name` is there for that.
Failed sends had no name, which was no limit. They have one now.

## A spool repeats what a twin or another worker has committed

Instance A reads a spool that has a message of instance B's. No surviving gateway has a commit of it.

1. B committed it, to a primary that is lost or only in its own library, and is now paused or cut off.
2. B died just before that commit.

A and the gateways receive the same for as long as they care to wait. In the second history the message must be given, so it is given in the first, flagged.

**What a design can improve.** A B that is within reach can tell the new primary the names that it has committed. That makes the repeat rarer and guarantees nothing, so every application would still have to check names.
It also has a price. B throws its state away at its next `Resumed`, and the checkpoint of that commit is lost. The spool's older checkpoint and the repeated messages are then the only way to rebuild that state. So B [now reports its checkpoints too](bug-spool-repeats-other-workers.md).

## An instance sleeps for longer than the pair remembers

An instance is paused with sends that it never saw accepted, and with messages that it has not given out. Meanwhile the mailbox changes hands over 512 times, or over 16 lineages end.

1. Its sends were carried out, and a twin has had their notices.
2. They never reached a gateway, and it has the only copies.

Only a record of that one ownership tells them apart. An instance can sleep for any time, and nothing tells it from a dead one, so a design must either keep a record of every owner for ever, or give up one of the two histories.
The numbers are our choice. Beyond them the library gives what it has, flagged, since that loses nothing. The same holds if over 131,072 names were released of its lineage, but then only for what the sealed copy had not yet offered.

## Two workers both get a lost send's notice

Worker W writes to an association that worker O owns, then or later. The send fails, and its notice reaches O's library. Every copy of the pair that has the send is then destroyed, so the two libraries have the last copies.

1. O gives the notice to its application, and dies.
2. O dies first.

W sees the same in both, and must give its copy in the second. If O had to record the notice before it gave it, the same two histories would begin after that record, and W would lose the second.
So the repeat is flagged, and has the same `name`. **Where both live, a design could avoid it,** by passing such notices through the log. That is not built: it takes a lost disk, and the application needs its check of the name anyway.

## A packet and its retransmission are both lost

A peer with RFC 9260's timers repeats a packet after 1 s, and again after 2 s more. It writes to one address, as it must behind a firewall or with a single path.

1. The port that has that address drops those two packets, and nothing else.
2. The port is sound, and the peer is silent.

Both machines receive the same in both, whatever they probe, so they cannot know that anything waits. Every port that loses packets at random gives the first history with some probability. A design can only [make it rare](bug-trials-of-a-bad-port.md#under-load), unless the network gives every packet to both machines, as with shadowing.
A peer that repeats to the other address does leave a sign after its first timeout. But so does any single loss anywhere on its way. Not to move an address for each of those is a choice: it would hand a sound machine's traffic to one that may be the bad one.

## Two twins both keep one message

The owner has a message in hand and is paused. When it wakes, the lineage has ended, and it commits.

1. Meanwhile a twin took over, and committed the message. Every gateway that knew of that is lost.
2. There was no twin, and the library has the last copy.

The owner receives the same frames, as `PausedOwner.*` shows by running both. To refuse the commit, or to withhold the message, loses it in the second history. A lease tells it only that it *may* have a successor.
So `Commit` succeeds, and `AwaitAcceptance` says `kStateLost`. An application that acts only on accepted commits has no repeat here.
What its library still has [waits for the seal](sends-in-doubt.md#a-silent-owner-waits-for-the-seal). Where the gateway that knew is only away, this is [a choice and no proof](breaking-the-last-copies.md#the-two-limits).

## A deposed owner reads on in a spool

The library verifies its ownership, returns a batch, and the process is paused before its next instruction.

1. It wakes in time.
2. It wakes after a twin has taken over.

It runs the same instructions in both, however often it verifies. The twin cannot wait for it, since it may be dead, and must be given what was not released.
So both may hold the same messages, under the same names. Only one can release them, so an application that acts after its release has no repeat.

## An application lets one peer exceed its part of `send_memory`

The gateway reads sends for a peer that already holds `peer_send_memory`.

1. The application has called `OpenReserve`, as 1.0.0 documents, because it is about to exit and these are its last answers.
2. Its own library ignores the limit.

1.0.0 marks nothing in its frames, so they are the same in both. In the first, to refuse them, to stop reading or to abort the association loses answers that were promised a place. So the gateway must take them in the second too.
A mark in newer frames would not help: a library that ignores the limit can set it, or speak as 1.0.0 does.

The gateway still refuses an association's sends at twice its buffer, unless [workers relay](relaying-workers.md), and an application's beyond its own part (`Refusals.*WhateverTheLibrary`, `Hoarding.*`). So only that application's other peers can suffer, and it can as well choose not to answer them.
An operator's switch that forbids the reserve could enforce the limit, but not by default.

## Whether a peer gave up its own graceful close

The peer sends SHUTDOWN, and an outage begins.

1. Our SHUTDOWN ACK arrives. The peer closes gracefully, and its SHUTDOWN COMPLETE is lost.
2. It is lost. The peer gives up, and its ABORT is lost.

After the outage we repeat the SHUTDOWN ACK, and a peer without the association gives the same answer in both (RFC 9260, 8.4). Every message was acknowledged both ways.
We used to call that simply graceful. But the answer does differ from that of a peer which still has the association, by its T bit, so `Down` now says `unconfirmed`.
If we began the close, our SHUTDOWN COMPLETE is the last packet, and nothing can confirm that it arrived.

## A message is blamed for outside kills

An instance receives a message, and dies some time later without having consumed it. So does each successor.

1. The message kills them.
2. The message is sound, and they have only put it by. Something else kills each at that same time.

Whatever the gateway tries, including to withhold the message for a while, there is a second history that answers each trial as the first does. In the first it must set the message aside after finitely many, or the share is blocked for ever. So it does in the second.
We call the reason `suspect`, and keep the message for the operator. Without `max_deliveries` nothing is set aside.

A design could make the second history rarer. Kills at a fixed interval would go on while the message is withheld, and a trial of that would cost one more instance's life for each suspect.

## An application that names no pair

Replaced in 3.0.0, which drops the last premise below and requires the name. `HITLESS_PAIR` gives it to a program that cannot be changed.

It lists only endpoints of pair X, and has a credential that X accepts under its name.

1. It is meant for X.
2. It is meant for Y, and its endpoints are wrong.

The library and the gateways have the same input, and in the first history it must attach. So it does in the second.
The same holds if one endpoint is silent and X lists that address as its own. The library refuses every case in which the evidence differs: endpoints of two pairs, another pair later, or a gateway without a name.

More input removes the doubt: the option `pair`, the key file that `hitless init` writes, or a credential that only one pair accepts. To demand such input would refuse the first history as well.
This proof therefore has one more premise: a program that follows the guide of 1.0.0, which needed no name, must keep working. With a name, the same two histories remain for a configuration that was copied whole from another pair.

## A release is forgotten

Machine after machine is lost with a copy of another lineage, and is replaced. The application releases each lineage from the copy that is left. Any of those machines may return, and so may a backup of any disk, of which nobody has told the pair.
So each lineage's releases may be needed, and they are independent of each other. The pair's storage is finite. After enough lineages, two histories therefore leave it in the same state:

1. A certain message was in the copy that was left, and was released.
2. It was only in the lost machine's copy.

When that machine returns, the message must be given in the second history, so it is given in both, flagged and under its name. To refuse further releases would leave SACKed messages waiting for a machine that may never return.

This forces nothing for one lineage, however large, or for lineages that no absent machine has seen. An earlier proof claimed those too, and was [refuted](limits-challenged.md). [Both are mended](releases-are-kept.md).
What a design can choose is the bound. Ours is about half of the gateway's memory for messages, or 65,536 lineages, and 5 MiB for the sends of lineages that only a backup can hold.

**What a design could improve.** A machine that a spare has replaced counts as absent for good, even if it has come back as a spare. A roll of such machines would free their lineages' share of the bound.

## A verdict is as old as its checks

A check passes at one moment, and the verdict is read a little later.

1. Nothing has changed.
2. A port broke, the arbiter was wiped or a router's filter was changed, and no packet has met that yet.

The gateways have the same input, and must say "protected" in the first. The same holds the other way round for a fault that is mended, as when a held-down standby has yet to have its next trial.
An arbiter or a router that pushes its changes only shortens the time, since it can vanish without a word.
So what a design can choose is the age, which every answer states. A command that asks has the arbiter read after its question, and `drain` has the route tried too.
`status` and `doctor` do so unless the last trial is under 3 s old, because a trial diverts traffic, and a script may ask without a pause. The fleet's commands have no key with which to order one.

## Light loss shows only after many probes

A port that loses a share *p* passes *n* probes in a row with the chance (1 − *p*)^*n*, and a sound port passes them too. So no test finds it reliably in fewer than about 1/*p* probes.
To call it worse than its mate, without ever blaming one of two equal ports in years of trying, takes some thirty losses.

No two real ports lose exactly alike. So a pair in which any excess counted would in the end always be unprotected, and some rate must be the least that is a flaw.
Ours is 0.1%, and twice the mate's. That number is a choice. The status shows the measured rate whatever it is.

## A missed peer falls silent

The standby does not reach a peer. Then that peer stops answering the primary too, and its association is still up.

1. The peer has died. No call depends on the standby's way to it.
2. The peer has paused, and goes on after the primary has died. Its association is lost.

The packets are the same until it answers, so "protected" would be wrong in the second. We keep the flaw until the association ends, for at most 10 s.
That bound is a choice between the two histories, since an idle association outlives its peer by minutes. A peer that wakes later is found as a new fault is, within the age of the check.
It ends 1.5 s after the peer's last answer if no association is left, and comes back with the next handshake.

## A machine that a peer's firewall and the site both shut out

A peer's firewall passes only the primary's address. The site drops what the standby sends from that address, or admits nobody but such peers to its port.
A sound standby then gets just what one without a route, or with a closed port, would. Short of handing it the live address, we can only say "untested", which is true of both.

## A filter hides behind an address that a hook moves

A peer takes only A's address, and a hook moves the addresses.

1. The pair is sound.
2. Something between that peer and B drops the peer's packets, and no others.

The peer sends only to A's address, so no packet meets that filter until the network has moved the address to B. On a segment or by BGP, [we move it for a trial](lending-the-dialled-address.md).
A hook may take 5 s each way, and may leave the address with neither machine meanwhile, as one does that detaches a cloud's interface. It may also fail, and earlier runs promise nothing of the next.
So in the first history a trial can stall every peer for over 3 s, and end associations, with no failure at all. To say "unprotected" for good is wrong there too.
The pair says "protected", and the status lists that way as untested.

## A filter hides while there is no association

Neither machine has ever had a packet from the other on the peers' network, and no peer is there.

1. Each machine admits only the peers' addresses, or each has a network of its own. The pair is sound.
2. The standby drops all SCTP, both ways.

Nobody sends a packet that the two would treat differently. A sound pair must say "protected", and with no association that is true of the second too: no failure could hit a call.
The status lists the way to the peers as untested.

## A program holds a message and shows no sign of it

The proof stands, but [receipts](exec-receipts.md) have replaced the signs that follow it.

An unchanged program under `hitless exec` reads a message of a protocol that does not pair answers with requests. Then it ends, and its successor must start afresh: it is another version, or the fault lies in the old memory.

1. The program had finished the message. It needed no answer, or the next write was its answer.
2. The program still held it, for a timer. The next write, if there was one, was a heartbeat or a first part.

Both make the same calls with the same bytes, and wait with the same deadlines, since their loops tick anyway. Their memories differ, but only the program knows how. So an image of the process, which [refuted the former proof](limits-challenged.md), cannot be given to this successor, or be read for it.
To give the message again repeats it in the first history. To set it aside in both is safe, but the second program may hold it for any time and behind any number of later messages. That design must keep every message for ever, and list them all at each restart.
So a design with finite room forgets some message that some program holds.

We forget one only when each sign says that it is finished: the program has rested or has gone on for 100 ms to 1 s, its writes have made up for the read, and no thread has left its idle wait. While it owes other answers, one that has ever answered late must also have had the message for 30 s or 16,384 reads (`reads_presumed_answered`).
The same holds without the writes once the program has been taken for one that only listens, which is logged. If it is still writing when a restart ends, the association is named, and counted in `answers_maybe_cut`.
A write that directly follows a read [is taken for its answer](exec-answers-in-turn.md), though it may be the late answer to one that was passed over. The successor reports how many may be lost so.
A death can name nothing more, since every message that the program ever read is an equal suspect.

**What a design could improve.** It could keep every message for some seconds longer, and list all those at each death, an STP's too. And an image of the process would serve where a machine dies and the same program may go on. We have built neither.

## A stream without end looks like a long answer

A program under `hitless exec` has read a message, and still writes to that peer without pause when a planned restart runs out of time. The protocol is unknown to us.

1. The writes are traffic of its own, which its successor will take up.
2. They are one answer, whose rest no successor can write.

The calls are the same for as long as we care to wait. To keep the association gives the peer an answer with a hole in the second history, and to shut it down drops a call in the first.
We shut it down, and say so. A signaling protocol's peer can tell a missing message by itself, so that association is kept.

## A peer aborts if nothing can be stored for long

usrsctp aborts after 30 sends of one chunk, whatever it is told, and sends the next as soon as that one is acknowledged. An acknowledgement, in a gap block too, promises that the chunk will be delivered.
So to keep an association is to store a chunk of the peer's choice in every 30 timeouts, until the application has read it.

1. The application reads again just before the last of any finite store is used.
2. It reads again a little later.

Nothing tells them apart until the store is full, and then the gateway must refuse a chunk 30 times or break its promise. It refuses. The same holds for an application that reads, if so many peers have each begun a large message that all of them do not fit:
no fragment can be freed before its message is whole, and each peer decides how slowly it finishes.

The operator sets the store's size, `receive_memory`. We take a lone probe at its 24th send, so a gateway that sees every copy could last at most a quarter longer on the same reserve. To spill to the disk would be a larger store with the same end.
The application is told of each abort, and nothing that was acknowledged is lost.

## A path that drops large packets and IP fragments, under a message that has been cut

A chunk has been sent and not acknowledged. The path then passes neither a packet of its size nor fragments.

1. The chunk was lost, and later TSNs have arrived.
2. The chunk is only delayed, and no later one has arrived.

In the first history its bytes must travel under that one TSN, as the next is taken, and a chunk cannot span packets (RFC 9260, 6.9). Nothing can carry them.
The second looks like a loss in which the message could be cut anew. But the peer would keep whichever copy came first, and join the old chunk with the new ones after it, so that it reads a message that was never sent.

Only to cut every message for the smallest MTU of all would avoid this, and a path can narrow below any size. The association fails, the log shows `message_cannot_pass`, and the sends come back.

## The links of a successor are swapped

[Its own entry](bug-exec-links-swapped.md) has the proof.

## A worker that leaves a notice holds up a change of shares

[Its own entry](yielding-workers.md) has the proof.

## Every limit with its reason

The manual sums these up for operators. It lists under "Trade-offs" those whose proof leans on a price that we will not pay. [The challenge](limits-challenged.md) has the attempts to refute them.

| limit | reason |
| --- | --- |
| If both machines stand still together, peers with short timers give up. | Only those two can answer for the associations, and the peer's timers are not ours to set. |
| A message is lost if every copy is destroyed, as when the standby fails, and then the primary with its disk. | To go on alone is to acknowledge what only one machine has. |
| A spool can repeat what a machine that was given up or lost its disk, or an instance that is dead or silent, had committed. | The surviving copy is the same whether or not they had. An instance that is silent may have died before its commit. |
| A lone primary's ended lineage can go on if the arbiter is put back under its old identity while the mate is away, or a machine is restored with its memory. | Nothing is left that knows of the end, but for the application. |
| Two twins can both keep the batch that a paused owner had in hand as its lineage ended. That owner gets `kStateLost` from `AwaitAcceptance`. | If the copy that shows its deposition is lost, it looks like the last owner. If that copy is only away, this is [a trade-off](breaking-the-last-copies.md#the-two-limits): to ask the arbiter would slow each takeover of a twin, and to wait would hold up new calls. |
| A spool is `damaged` if one machine has lost the end of its WAL, though the other disk may have everything. | [The same is left](closing-the-seal.md#a-lost-last-file-is-damaged-though-the-other-disk-may-have-everything) if the lost part had messages that the other disk had yet to sync. |
| A worker that sends outside a commit, and leaves an event unconsumed, cannot give up that association. | The send may have answered that event, which must then not come again. Or the answer is still to come, and it must. |
| A deposed owner can go on reading a spool, though it cannot release it. | It may be paused with the messages in hand. |
| A lone primary that is cut off from its mate and the arbiter goes on beside the mate's new lineage, if no network carries [the search](../docs/start/deployment.md#what-to-open-in-a-firewall) and no application reaches both. No message is lost or repeated by that. | It hears the same as if the other two were dead, and the mate hears the same as if it were dead. To stop the one would drop the calls of every lone primary in an outage of the arbiter. To hold back the other would prolong every outage until an operator comes. |
| `max_deliveries` can set an innocent message aside, as `suspect`. You can feed it back. | An instance that something else kills each time that it has the message looks like one that the message kills, however often that is tried. To set nothing aside lets one message block its share until you come. |
| An application can let one peer exceed `peer_send_memory`, within its own part of `send_memory`. | A library that ignores the limit sends the same as one whose program has opened the reserve for its last answers. |
| Under `hitless exec` without a [contract](../docs/exec.md#the-guarantee), messages that were done are in doubt beside those that were not, a held request gets no answer until you feed it back, and one that is held for longer than it is [retained](../docs/exec.md#retained-reads) dies with its program. | A program that has finished a message and one that still holds it can make the same calls. To give it again repeats it in the first, to forget it loses it in the second, and no disk keeps every message for ever. |
| Without a contract, a planned restart that outlasts `--finish-within` either leaves a hole in a long answer, which is logged, or shuts down the association of a program that writes without end. | Up to any moment the two write the same. To wait for the end of the one is to wait for ever for the other. |
| Without a contract, a close on the way to a failing exit ends an association of an unknown protocol that the program has dialled. | A daemon that unwinds makes the same calls as a tool that gives up a query, whose next run must not get the late answer. |
| If a program's effects cannot be seen, the death of `hitless exec` sets aside messages that it had been offered and had not read. | The pair has the same state whether the program had read one or not. A smaller offer would cost a round trip for each message, and still leave one in doubt. |
| Under `hitless exec` without `--fence-every-send`, a send that has returned is undone if `hitless exec` dies before anyone outside can know of it. | A send that does not wait for the pair has no copy off its machine. Every observer sees what it would have seen had the program died just before the send. |
| A twin that was paused and replaced can still store a message that it had in hand. That message is set aside, and [`feed` refuses it](../docs/exec.md#retained-reads) until that twin has ended. | It can be paused between any check and its write, so only its store could refuse it. |
| Under `hitless exec`, the reads of a step are in doubt if it writes more than the gateway takes at once, and the program dies before its receipt. | A part of the output must leave before the step ends, and cannot be taken back. |
| Under `hitless exec`, several links to one peer from ports that the program does not bind are shut down at each succession. | The successor's calls of `connect` are the same for each, in any order, and a swap would give one link's traffic to another. |
| Without `stuck_after_ms`, a program that hangs under `hitless exec` is not replaced. | One that waits for its backend makes the same calls for as long. |
| Under `hitless exec`, messages wait for a successor that is slow to connect, as freeDiameterd sometimes is for 4 s. | That is [its own timer](exec-open-bugs-tried.md#what-has-no-fix), and a relay that lacks a link rejects the messages for it. |
| An `unconfirmed` close may be one that the peer gave up. | A peer that has forgotten an association answers alike, however it ended. |
| A peer or an application that ignores the primary can cause hitless switchovers, in the long run one a minute from each machine. | One to which the primary has lost its way gives the same packets. |
| The verdict is as old as [its checks](../docs/architecture.md#what-protected-means), and light loss shows only after thirty losses. | Until the next test, or in a few probes, a broken machine gives what a sound one does. |
| If a router begins to refuse a machine's route to its mate's address, that shows only at the next trial, within 63 s by default. `status` gives the last trial's age, and `status`, `doctor` and `drain` make a new one. | BGP acknowledges nothing, and a router without ADD-PATH or BMP names only its best route, so it sends the same whether it has kept or refused a worse one. Only a trial tells, and each diverts live traffic. |
| The pair stays unprotected for 10 s if a peer that one machine missed falls silent, and its association lives on. | A dead peer looks like one that has only paused. |
| Behind a peer that takes only one address, a machine stays untested if it may not send from that address, or if nobody may reach it and a hook moves the addresses. | It gets the same silence as one without a route, or with a closed port. |
| Where a hook moves the addresses, a filter goes unseen if it drops only the packets for the other machine's address. The pair is then only partly protected. | Only a move of the live address could show it, and a hook's move can stall every peer for seconds. |
| With no association, a filtered port goes unseen if neither machine has ever reached the other's. The pair is then only partly protected. | A sound site may keep them apart. No call is at stake, and the first one is tested at once. |
| Without adoption or shadowing, a peer that knows only one of the pair's addresses loses its association with that machine. | It sends only to that address, and drops what comes from any other. The operator has said that the address cannot move. |
| An association fails if its path narrows under a large message, and drops IP fragments too. | A chunk that has been sent cannot be cut again. |
