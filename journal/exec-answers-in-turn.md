# `hitless exec`: a write that directly follows a read answers it

**Replaced** by [receipts](exec-receipts.md).

**Decision.** The library notes with each write which message its thread has just read. While every write of a program follows a read so, each read is finished by its own write.
Only the reads that no write followed are held, and as many of the latest. Any other program keeps [the rule of counting](exec-unanswered-reads.md).

## The problem

The outside rig's threaded server answers every message. Yet 20 s of `exec-twins` set aside 12,986, the pair held thousands all the time, and a successor warned of 256 that might be lost.

We had guessed at answers that were owed to associations which had ended. That was wrong. In the program's own records, 50 of one life's 12,781 answers began with the bytes of an M3UA ERR, and all 50 requests were among the 1,077 that it set aside.
An ERR is upkeep, and counts as no answer. But these were not M3UA at all: their length field was wrong.

That is one line to mend. It showed three faults of the rule, which hit any busy program that now and then ignores a message:

1. One missing answer made all later reads uncertain, for 30 s or 16,384 reads. Only a program that rests between its batches could show that it answers at once.
2. When such a batch grew old, all its reads were counted as presumed, even those that had long been finished. The count reached the successor even if the program had since answered everything.
3. Without a rest, the last read of each thread might be in work. So a server with 416 threads always had its last 416 reads held, and those of up to 50 ms besides.

## Options

| | what is wrong with it |
| --- | --- |
| Forget the debt of an association that ends. | It was not the cause. |
| Let the count for each association recover after a stray write. | A relay's counts reach zero by chance. And one missing answer still spoils that association for good. |
| Take a debt that has not changed for a while for a dead one. | A backend with a fixed number of open requests has such a debt too. Its slow requests would be lost. |
| **Ask which read the writing thread had just made.** | A thread that keeps requests open may also read and write by turns. |

Three conditions keep that last thread out. The habit must first be shown 16 times by threads that hold nothing else. A fourth read in a row ends it, as does any write after a `poll`, by another thread or after another write.
And the latest reads stay held, as many as answers are missing, in case the program answers the oldest first.

What is left belongs to [the limit](limits.md#a-program-holds-a-message-and-shows-no-sign-of-it): a thread that first answers at once, then puts messages by up to two at a time, and from then on answers one at random after each read. One that ignores those messages makes the same calls.

A reviewer found a simpler case. A server puts two requests by, and sends the late answer to the first just after it has read the second. If it is killed before its next late answer, the first is set aside and the second is lost.
Now a server's write to another association than it has read is out of turn. On one association the case remains, and is reported: the successor warns of as many reads as answers were missing. A program that answers everything gets no warning.

## What each change gained

Single runs of the rig with seed 5, on five cores.

| | `exec-twins`, 20 s | `exec-ledger`, 300 s | `exec-mapped`, 300 s |
| --- | --- | --- | --- |
| before | 12,986 set aside for 383 missing answers | | |
| answers in turn | 643 for 384, with all 384 among them; no warning | | |
| and a message of the wrong length is no M3UA | none in 300 s with 86 successions | 1,338 in 11 deaths; never caught up | 6,417 in 10 deaths; never caught up |
| and a read is finished at the next commit after its thread has come back | | 359 in 29 deaths | 710 in 24 deaths |

The last change first waited for the look for sleepers, which kept 50 ms of reads. And the rig's wait counted the bytes of what earlier deaths had set aside, so it could never end once 70 were. It now counts unconsumed messages.
