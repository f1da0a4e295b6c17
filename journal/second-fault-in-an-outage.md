# Second faults that still drop calls

One of these cases is mended: a follower can now decline an admission whose answer was lost. For the others, the node that must decide has the same evidence in two histories, and the wrong guess gives wrong answers.
So they end in a restart that is reported, or in a wait. Each section says what was considered, and what a later design could still narrow. Where a design was built and not kept, it has the results.

## The arbiter dies over a swap, and then the standby

The primary cannot know whether its swap has landed, so its output waits for the mate that the swap names.

For an admission, [the follower now promises](bug-admission-meets-a-dead-arbiter.md) never to promote on the edition that the swap would make.
A switchover or a takeover is different, since that edition names the mate as *primary*. The mate could promise not to serve on it. But the record would then depose the one machine that has the state, and a third swap would have to give the role back to a node that the record does not vouch for.
We built that for a switchover, whose record names the former primary as the standby, so that the third swap is a plain takeover. `*DiesOverASwitchover` then passed, and no other of the 200 tests of the arbiter's faults failed.
But if the swap had landed and it was the *primary's* machine that then failed, the lineage ended, where today the standby serves as soon as the arbiter is back. So it trades a stall for dropped calls, and was not kept.

## The arbiter is away, and then the primary's machine fails

The standby is in failsafe mode, and hears nothing more.

1. The primary has lost power.
2. The primary has lost the standby, has gone on alone, and has SACKed more. It has then lost power, or is still cut off.

A takeover in the second history loses those messages and reuses TSNs. Only the primary could tell them apart, and its death notice does so when its host survives. A broadcast that it goes on alone proves nothing by its absence.
Without failsafe mode this order of faults would be borne, and the other order, the arbiter and then the standby, would stop all traffic. During an outage only one machine can have the right to go on alone.

We built the other choice: the standby promises nothing, and the primary goes on alone only upon its death notice. `*DiesDuringALongOutage*` passed. But a standby's power cut or pause in an outage then stopped all traffic, as `FailsafeModeLetsThePrimaryGoOnWithNeitherArbiterNorStandby` showed, and 2.0.0 promises otherwise.

## The primary dies between a restoration and the admission

These are the same two histories, since a restored record names no standby. [To name it](bug-arbiter-reset-twice.md) made two primaries, as `model.needs_RestorationNamesNoStandby` shows.
A death notice could vouch for the follower if only the process died. That would let a node take over which the record does not name, for a window of some milliseconds. It was not built.

We did build a wider rule: a whole follower may take over from the very edition that a restoration has made, and the primary writes another before it goes on alone. `*DiesBeforeTheAdmission*` passed.
But `hitless-sim --class resets` then failed 7 of 500 seeds from 2703130000, and none without it. In the four that we read, two transactions followed the same one. So it was not kept.

## A successor crashes while its WAL is filling

No single disk has the state. The former primary's has the log up to the takeover, and the successor's has all that came after. So safety does not forbid a resumption.
It needs the former primary's machine to be back, and to send its log up to the point where the successor left it, before either serves. Today only a primary feeds a log. It was not built.

## A lone primary boots

Its note of what it has revealed went with its memory, and no other disk has its log.

1. The disk has every synced write.
2. The disk has lost its last ones, or was put back.

To resume in the second history undoes commits, and can give a new send the TSN of a forgotten one. Probation finds that only if a peer or an application gives it away. 1.0.0 resumed, and [did give such answers](bug-forgotten-send-takes-a-tsn.md).
Proof needs a witness of each release. The arbiter could be one, but all traffic would then stop whenever a lone primary lost it.

## Two disks forget the same moment

This is the same pair of histories after a power cut of both machines, and there the log is resumed, because the two disks check each other. Never to resume after a boot [was built](resumption.md), and drops every call of a site that loses power.
A witness at the arbiter would put its round trip before every SACK, and make its outage, a single fault, stop the traffic. A witness that may be skipped during an outage keeps only the first cost. It was not measured.

**An attempt that covers backups of files.** A copy of a file has another birth time and inode. We put both into the parity, and let no copy win a comparison.
With real processes and `cp -a` of both `state_dir`s, the old log was resumed before, and was spooled with the change. After an honest power cut it was still resumed, with both messages. That is one run of each.
It does nothing for a snapshot of the disk, or one that lies. It is not in the product, and still needs a run of the rig and of `tests/disks/sweep.py`, which copies its WALs.

## Two peers say that a resumed log is old

1. The log is old. Only those two peers had traffic in the moment that it forgot.
2. The log is whole, and both lie.

The other peers pass their probation in both, so no majority tells them apart. To go on in the first history lets the application work from commits that were undone. So two witnesses end the lineage.

We built the other choice, in which each witness loses only its own associations, and only the last peer that has any ends the lineage. 800 seeds of `rollback` from 2703130000 passed with it, as they do without it.
That shows only that `WalResumed` tells the application. In the first history it would go on from undone commits though two peers had given the log away. A wrong answer is worse than dropped calls, so it was not kept.
