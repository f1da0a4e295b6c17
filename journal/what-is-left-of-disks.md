# What two disks leave open

Two faults of the disks still drop calls, and neither loses a message. Part of each is a limit of any design. The rest could be removed, and stays in [the known issues](../docs/known-issues.md).

## A successor crashes while its first WAL is filling

A standby is admitted once its memory is whole, and its WAL follows at the disk's speed. The primary dies in that time, and so does the successor.

**If the former primary stays away, that is a limit.** Take two histories that differ only in a part of the state that the successor's disk has not yet had time to take. After both crashes that disk is the same in both, so it cannot continue the associations in either.
To admit the standby only with a whole WAL is no cure. The first crash alone would then end the calls, and today it does not.

**If it returns before the peers give up, it is not.** Its whole, older WAL and the successor's later facts together hold everything.

| option | why it was not built |
| --- | --- |
| Join the two | A node that serves nothing would have to send its recovered state to another that serves nothing. That one would apply facts from a chain whose restated parts overlap that state. It is a third way of resumption, with its own votes, for three failures of which the last two fall within one snapshot. |
| The successor reveals nothing until its WAL is whole | Every such takeover would wait for the whole backlog to be written, [as it once did](bug-snapshot-crawls-while-output-waits.md). That drops calls at one crash, to save them at two. |

## Other files fill a lone primary's disk

**That traffic stops is a limit.** A SACK promises that a message outlasts a power cut. Any reserve is finite, and a backlog that nobody reads outgrows it.

**That no application can attach is not.** The gateway could close its windows while the disk still has room to drain the backlog. But an application's answers are logged too, and old segments go only after a new snapshot.
So the backlog would have to stay under about a fifth of the room. An application that pauses would then meet closed windows five times as soon, and usrsctp peers abort behind those.
Today the backlog may take all of the room, `disk_unfit` warns from a third on, and the mate's return or freed room ends the stall. We kept that, by this reasoning alone: the other was not built.
