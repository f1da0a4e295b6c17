# `hitless exec`: retained reads were evicted at the bound

Replaced: [a ring](ring-of-copies.md) now decides which copies stay.

**Decision.** No copy goes for want of room. The oldest move from the pair's state to files on both machines. When no disk takes them, the program is not fed.

**Found by** the author of [the retained reads](bug-exec-inference-destroys.md). Two ends of a program at the rated load filled their room, and a message that the first had still held was then lost.
The outside test of the commands found that `drop --retained` spared the last program's copies for ever, since the mailbox goes on naming its last owner.

## The design

`mailbox::RetainedReads` decides what is a surplus and when it may leave the state. `host::Archivist` writes it, and each machine fetches the files that only its mate has.
A parcel leaves the state once both disks have it. One disk is enough if the mate is away, or has not taken it in 2 s and the room is nearly full.
The admin port is in clear, so those calls are sealed with the pair's key. A mate of 2.0.0 does not answer them, and sees no new fact.

| other way | why not |
| --- | --- |
| Stop feeding at the bound in memory. | Two restarts at the rated load would stop the service for 72 hours. |
| Each machine writes from its own copy of the state. | A machine that was away would never get those files, and a power cut is just when a program ends. |
| Spools. | They belong to ended lineages, are fetched whole into memory, and raise an alarm. |
| Move every ended program's copies at once. | It is a burst of 550 MB just when a successor catches up. A surplus moves at the rate of the traffic, and most pairs never have one. |

## While there is a sign

At first any sign prolonged 128 MiB of copies and twice the program's memory, which we took for more than it could queue. That holds only for a queue of all its reads.
A program that queued every tenth of 4,002 messages of 64 KiB lost the copies of its first 961 reads (`tests/exec_pair/soak_queue.py`).

`Expiry` now knows a queue by two things that grow together: the reads that no write has matched, and the memory. Nothing expires then while the disks have room. Beyond that the program is stopped only for what its memory could hold.

Our first rule compared the memory with that at the oldest copy, and held at a full disk too. Its outside test had a sound program with a table of 40 MB, which ignored every tenth message. That was stopped for ever, since only more reads could end the sign.
It also missed a queue of the smaller messages, and 891 of 6,000 lost their copies. So growth now accounts only for the reads before it, at the size of the smallest.

We also built the plain rule, by which nothing expires while any answer is owed. An echo that had ignored one message was then stopped for good after 4,033 of 6,000, on disks of 512 MiB. With the bound it answered all.
An STP with one unroutable message would so be stopped once its disk was full, at 9 MB/s. So a bare debt still keeps only the latest copies, and `KnownBugOneRequestThatIsHeld*` shows what that costs.
Where answers name their requests, that is no loss: an open Diameter request is parked on the pair, and set aside at a death though its retained copy has gone (`test_an_open_diameter_request_outlasts*`).

Growth counts only beyond the most memory that the program has had. A later queue that stays below that is therefore only a doubt, and its oldest copies can expire in the same way.

## A drop after a change of roles

A new primary did not know the owner's run, and spared the latest. That was an ended program's if the successor was idle. If a deposed twin's block had come last, the drop even took the copies of the program at work.
The run and its owner are now in the mailbox's checkpoint (`ADropJustAfterATakeover*`, `test_a_drop_after_a_switchover*`).

## What it costs

An end at the rated load leaves up to 550 MB on each disk for 72 hours. So 200 ends that are over a minute apart need a disk of 220 GB, or a drop. The surplus crosses the management network once, at up to 9 MB/s.
A full disk now stops the service, where it used to destroy copies.

## A wrong guess

The files first had to leave the WAL three times what the node held. On disks of 400 MiB, the backlog behind the stopped program then kept the files at 27 MiB after a drop. A parcel that moves lowers that need by more than it takes, so the rule is gone.

## Tests

With disks of 2 GiB, osmo-stp bore 20 restarts and 3 power cuts, and the export had all 1,149,093 messages. With 400 MiB it was stopped, went on after each drop, and lost nothing.
Other work had most of the cores, so neither run kept up with the load that was offered.

```sh
python3 drill/exec_bench/bench.py build/bin guide --room 2G --option=--retain-for=3600 restart:30000:20 power:30000:3 retained
```

`tests/exec_pair/test_archive.py`, `tests/host/archive_test.cc` and `tests/mailbox/retained_test.cc`.
`tests/operations/test_retained_on_spares.py` replaces both machines by spares. With `HITLESS_EARLIER`, `test_archive.py` has a mate and then a primary of 2.0.0. Both passed with no change to the product.
