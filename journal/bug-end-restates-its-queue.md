# The end of an association owed a follower its whole send queue at once

**Found by** [the simulator's price of a turn](turns-have-a-price.md), as `huge-queue`, and by the outside test of the peak (peak-2). A queue of 32 MiB cost one turn 34 ms. [A standby that applied many ends together](bug-standby-applies-many-ends.md) outlasted its lease in the same way.

**Cause.** An end turns the send queue into failure notices, which take numbers in the mailbox. A follower amid a snapshot lacks the oldest sends, so they were all restated just before the end. The turn and every later commit waited for that.

**Fix.** An end restates one step of 32 KiB. `SendsLeftOut` then tells the follower how long the queue is, and it keeps the numbers of the missing notices with *blanks*. The snapshot fills those at its own pace, newest first, and skips any that the application has committed.
A copy with a blank is not whole. A spool that is made of it leaves the blanks out. An older copy has those sends, as it had to before the end.

Nothing is left out while a new WAL still writes what no disk has, since the queue may have such sends. Nor is it beside a mate of 3.0.0: the fact needs `FormatLevel::k3_1`.

| other option | why not |
| --- | --- |
| [Pace the ends by the commits](bug-ends-amid-a-rewrite.md) | That is built too, and held chunks need it. It cannot divide one end, and does not see a follower that output does not wait for. |
| A fact that has each follower restate a slice, and an end that waits for the last | Every cause of an end would have to wait between turns, and a restart for as long as the disk takes. |
| The follower gives up its mailbox, and is restated that again | A WAL that output relies on would lose live messages. |
| Append the notices later | The Down must follow them, and the Up of a restart the Down. |

**Cost.** One more fact in snapshots. Sends that were left out are sent whole to a mate that rejoins, even if its earlier copy has them. Nothing is added to a message's path.

**What is left.** Held chunks are still restated as their messages are assembled, one association's in a turn.

**Tests.** `LeftOutSends.*` and `sim.keeps_turns_short_when_a_huge_queue_ends`. Ordinary seeds have short queues, so we also ran 3,000 with the step set to nothing, half of them with shards. All passed.
