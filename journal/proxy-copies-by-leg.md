# A proxy's copies go by leg, and by the backend's window

## The problem

A backend's SCTP acknowledges a message before its program reads it, so the pair keeps copies. They were one ring of 60 s.
[A slow backend outlived them](bug-slow-backend-outlives-its-copies.md), and [one leg's loss kept them all](bug-one-abort-keeps-all-copies.md).

## What shows that a message is read

The window. What is unread is at most the latest bytes: those that are not acknowledged, and as many more as the window lacks of the handshake's. Linux takes some more than its window, so we count the lack twice.
The proxy asks the gateway about each active leg once a second. A new primary has the handshake's window until it hears a SACK, so a full window counts only with a new acknowledgement.
The window does not show a message that the program has read and still holds. That is what `retain_ms` is for. Nor does it show [a killed program's kernel that discards](bug-dead-programs-kernel-acknowledges.md).

## Where the copies stay

Only the last was built. The others fell on paper.

| design | why not, or why |
| --- | --- |
| Stop the ring while any leg is behind. | One hung leg would keep the pool's traffic: 33 GB an hour at the rated load. |
| A run for each leg. | A batch would make a block, of three facts, for nearly every message. |
| A run for each backend. | One peer's abort would still keep the others' copies. |
| The unread messages in the table. | Each message would cost a put and a deletion. To put only the late ones needs their payloads in the proxy's memory, which a takeover loses. And a lost leg's earlier copies would still be in the ring. |
| Keep each leg's last window of bytes, and ask nothing. | 2,000 idle legs would keep 200 MB, and a death would list messages that are hours old. |
| The proxy names *holds*, and the gateway spares those copies as it releases their block. | Chosen. A message that is read in time costs nothing more. |

A spared copy goes into a run that has ended, so it stays for 72 hours and is never looked at again. It is listed only if its leg is lost. `drop --retained` leaves those that are only held.

## What it does not do

A file on the disks cannot be sifted. So when the ring overflows into files, a leg's loss keeps those files whole.
Linux sends no update for a small gain of its window, so an idle leg's last messages may count as unread for good. They are then listed at a death, however old.
