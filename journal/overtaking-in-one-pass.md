# Deliveries overtake a flood in one pass

**Decision.** Each delivery that has not been offered is looked at once, from the front, and is either left behind or overtakes. Left behind are the notices of failed sends, a burst of one association's, a flooding peer's messages, and all that must follow those. This replaces the sweep of [fair-order.md](fair-order.md), and uses the same fact.

## The problem

The sweep went from the end to the front, and moved every delivery that it passed. It passed three to four million a second, and carried 2,048 at a time with a rest of 100 ms. [Aborts](bug-aborts-stop-the-loop.md) can leave 13 million notices, and [holes that fill](bug-holes-fill-at-once.md) as many messages.
A sweep over those would take 4 s, and carry a sixtieth of the rated load. It also knew only one kind of flood, that of one peer among quiet ones.

## How it works

- A move renumbers the stretches of 64 that it passes, and touches none of their deliveries. The rest after a move grows with its length, to 26 ms for 13 million.
- An association that has been left behind stays so until the flood has gone. So its order needs no other rule. An `Up` stays behind a `Down` of the same address.
- The flood keeps every other place. Otherwise an application that can only just serve the others would never read it.
- An application is offered 2,048 deliveries ahead, or fewer large ones, or what it has read in the last 100 ms if that is more. With a fixed number, one burst at the peak would have capped reading below the load.
- A WAL that is being compacted counts as whole, since its earlier segments are still there. A mate that is catching up holds up no move beside a whole WAL. Both used to stop all overtaking, and both are likely amid gigabytes.

## What we guessed wrong

We counted a flood in deliveries alone. 2,000 associations that released 30 messages of 60 kB each made no flood, all 3.5 GB were offered at once, and others waited 7.8 s. A burst is now 256 deliveries or 512 KiB.

## Cost

A mate of 3.0.0 moves each delivery that is passed, so nothing overtakes until the upgrade is complete. Moves change the numbers by which a returning machine's ranges are matched, so it reuses less of a flood.

The tests are `BehindAFlood.*`, `BehindNotices.*` and `Overtaken.MovesJustTheDeliveriesThatItNames`.

## What a quiet peer still waits for

The known issue (K44) said "up to 4,096" messages of a flood. We measured the quiet message's place in the mailbox's test rig, behind 250-byte messages and an application that has not read yet.

| the library's `receive_buffer` | the flood | offered 2,048 ahead, as shipped | 512 ahead |
| --- | --- | --- | --- |
| 64 KiB | 5,000 or 30,000 at once | 2,048 | 512 |
| 64 KiB | the same, at 10,000 a second | 251 | 251 |
| 16 MiB, the default | 5,000, either way | 5,000 | 5,000 |
| 16 MiB | 30,000 at once | 30,000 | 25,600 |
| 16 MiB | 30,000 at 10,000 a second | 30,000 | 30,000 |

To offer 512 ahead makes `KnownBugQuietPeerDoesNotWaitBehindAllThatAnotherHasSent` pass, since that has the small buffer. With the default it changes next to nothing, so we did not keep it, and the known issue now names the buffer.
The order is fixed once a message has reached the library. So the library would have to give credit by how fast its application reads. That was not built: it would put the credit's round trip into every burst at the peak, and needs measuring there.
