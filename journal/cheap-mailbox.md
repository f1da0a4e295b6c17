# A mailbox that costs the loop little

[Runs](runs.md) have replaced the slots of the deliveries aside, and the counted references.

**Decision.** The mailbox stays on the loop, and the loop touches no payload of it. The thread that decrypts a request also decodes it and makes its payloads, and the thread that encrypts a delivery
also copies it. Checkpoints and the deliveries aside are changed in place. No fact or frame has changed.

## The problem

With four workers and 20,000 associations, the loop spent 11% of its time in two functions that found and replaced checkpoints, and the standby's 17%. Each of the workers' connections stayed under the
40 MB/s at which it was lent, so their TLS fell on the loop too. Once [shards](shards.md) take the associations' own work, whatever the mailbox costs is a serial part that limits the pair.

## The roofline

Instructions matter little. On our hosts a line that another core has written costs 230 to 390 ns, or about 25 if many are fetched together. So the measure is lines, for a message of 250 bytes:

| lines that the loop must fetch or own | before | now | least |
| --- | --- | --- | --- |
| a delivery: its payload, and its place in the stream | 10 | 2, for its count, and 1 for the reference | 1 |
| a send: the frame, and the payload that is made of it | 10 | 1 | 1 |
| a checkpoint: the frame, the table, the log | about 10, four of them one after another | 4 | 3 |

## What each change gained

The load is `tools/speed.py ten=500`, on a quiet machine of 32 cores, without whole-program optimisation. The pair did not keep up with it before or after, so the wait shows how far behind it fell.
Only the first change was run in turn with its predecessor. For the others there are profiles, in which other changes had landed too.

| change | by itself |
| --- | --- |
| Checkpoints and deliveries aside in place (12b5ff1c) | The worst wait fell from 19.1 · 18.6 · 20.7 s to 11.2 · 9.6 · 9.6. Inbound goodput rose from 86 · 95 · 86 thousand to 114 · 130 · 126. Checkpoints fell from 11 to 13% of the loop to 4 to 5%. |
| Lending by the workers' total rate, to the thread `clients` (1516c8e6) | TLS and system calls are 59% of that thread, or 0.18 of a core, which the loop no longer spends. |
| Decoding there (7e298fc1), and copying deliveries there (669c68f6) | Together they are 31% of that thread. The loop's `memmove` fell from 6% to 1.4%, of which the shards took about 2. |
| Checkpoints by groups of eight ids (425650aa) | `pair_speed`: 31 ns a message before and 28 after, which is within the noise. It removes one cold line of two, and was meant for the drills' colder caches. |
| Reviewing attached workers in one pass | With 64 workers, 220 ns a message left the profile. |

With all of them, the mailbox's own functions take about 0.25 µs a message in `pair_speed`, and 0.5 in a drill, where the loop as a whole takes 3. The aim was 0.3.
What is left is the window's refund, the checkpoint's line, the payload's count and its release. Each worker still looks at every delivery, which costs 2 ns a message for each worker.

## The options

**Deliveries aside.** A worker's commit moves the cursor past the others' deliveries, so three in four went into a B-tree and out again.
Marks of consumption in the main queue would avoid the move, but snapshots, spools and a mate of version 1 know only the cursor and what is aside.
Pages of 64 slots would let an application that leaves one message in 64 hold 3 KB for each. So the latest 65,536 numbers have a slot each, and only what outlasts them goes into the tree.

**Checkpoints.** Each was allocated four times on the primary: decoded, copied into the fact, kept for undoing, and stored. They are now views of the frame until they overwrite a cache line of their own.

**Sends.** The bytes could have been kept to the end of the turn, for a shard to copy. But the loop would still walk from one send's header to the next, one cold line at a time.
A frame with the headers apart would need a second format beside the released one. Decoding needs no state of the node, so it moved whole. Each frame carries its end offset, and the loop's rations still count bytes.

**Deliveries.** The shards' threads could have encoded them, but the loop is one of those and would keep its share, and a delivery would wait for the next fork. A `DeferredBytes` holds counted references instead.
The counts are not atomic, so only the loop changes them, and it finishes all such bytes before it gives a copy of the state to the spools' or the disposal's thread.

## Wrong guesses

- That a rate alone should decide on lending. An overloaded loop reads few requests, so it took the connections back just when it could least afford them.
- That a stream's lock is held for one copy. The borrower also rang the loop's bell under it, so the loop could wake only to wait for it. Waits for such locks were 2% of its time.
- That requests are mostly sends. A worker's commits alone are a fifth of the bytes of the messages that they consume, and in overload that was all that requests were allowed.

## What was wrong with the rig

- The drill's application stopped reading its schedule when 16,000 queues waited, so that their heads would fit in a checkpoint. With 20,000 associations at three times the capacity, the longest gap was 4,954 ms. With two bytes for a head it is 1,226, on a generator that was 97% busy. A worker needs no such list at all.
- The judge took every commit of the last generation for accepted. A starved worker makes the others yield, and if it comes back they resume in the same generation. Their dropped commits then showed as 176,477 repeats. With the depositions marked, the same records have none.
