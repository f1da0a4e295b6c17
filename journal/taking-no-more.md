# A node takes on no more than it can finish

**Partly replaced** by [one policy](one-policy.md).

**Decision.** One measure, how long input waits, sets one allowance for every peer, and its associations share that as their windows. Applications' requests keep a share of the loop and of the link.
A standby is dropped only by plain limits on what the peers wait for it, so nothing guesses between load and link any more.

## The problem

At d15bcc54 nothing slowed the peers. In `storm` (three times what one core carries) the primary acknowledged 200,000 messages/s and delivered 50,000, while peers resent 60,000.
It then blamed its port and its standby for its own lateness. [Three attempts](bug-load-costs-the-standby.md) had each added a rule.

## What each step gained

These are single runs of `storm`, seed 1, with disks in memory on a shared host. Rates are thousands a second, before the power cut.

| step | delivered + sent | duplicates | worst gap, ms |
| --- | --- | --- | --- |
| d15bcc54 | 50 + 20 | 40 to 100 | 4,214 |
| an allowance that follows the wait | from 170 + 100 down to 8 + 200 | 1 to 21 | 3,124 |
| requests limited by bytes, and the engine's queue served in turn | 130 + 100 | 1 to 11 | 3,951 |
| send before reading; cut once for each wait, and grow slowly | 120 + 90 | 0.5 | 2,841 |
| a peer that leaves our DATA unanswered gets one packet of window | | | 1,385 to 2,277 |
| the same peer gets a wide window | | | 852, which passes |

Seeds 2 to 4 then passed with gaps of 704 to 784 ms. The primary's memory fell from 617 MB to between 101 and 178. At five times the capacity it carried about 340,000/s, and a machine that returned was the standby after 0.34 s.

## Wrong guesses

- **"One read in a turn" limits nothing.** Requests still took 200,000/s, and squeezed the peers to 8,000. They now have a share by bytes.
- **The queue was not where we looked.** On one core the loop read eagerly and sent for 1 ms a turn, so 5,000 packets lay unsent for 100 ms. It now pauses its input instead. The time since a socket was last empty said little about the wait in it, so the kernel's arrival stamp is used.
- **Cutting in every period oscillated,** between 5 KB and 290 KB each second, because a cut shows only after one wait.
- **usrsctp withholds its SACK** while our window holds it back, if our DATA comes from another address than its own goes to. That is so after a takeover with adoption. We did not find the line in its source. A window of one packet did not end it; a wide one does, so the offer doubles from 8 KB. Behind a long queue that fed itself, as the simulator showed, so it stops there.
- **A quarter of the link for requests** failed `storm-on-a-thin-link` with a gap of 2,336 ms: an application serves all its associations late, while windows slow only the busiest. Two thirds passed, with 936 ms.
- **The library's new bound on sends** brought that gap back (2,714 ms), and gave 9.7 s at five times the capacity. We believe that the drill's application is the cause: it took a refusal of the whole application for one association's, and skipped that one. It now waits, which is not enough: seeds 2 and 3 of the thin link still fail, with 1,468 and 1,364 ms, and seed 5 of `storm` fails with 3,334. Its own queue is the next suspect, as it goes on filling it while it waits.
- **A snapshot's share of each turn** let one whole step through, however small the share. In `full-windows` the snapshot then outran the link fourteen times, and the drain took 49 s, against 7. The share is now a credit in bytes, and nothing yields to a catch-up while much is held.
- **Acknowledgements alone do not show that a catch-up moves.** On a full link they come 300 ms apart, and seed 1 of `storms` never regained its standby.
- **One large commit passed for a choked link** in 4 of 600 seeds of `surges`. It has a limit of its own.

## Considered, and not built

A window of what each association had served in the last 30 ms needs no controller, but throttles a distant peer on an idle gateway. A floor of one packet would suit usrsctp, but is 180 ms of a 200 Mbit/s link for 3,000 associations.

## The cost, and the limits

A link that has slowed down now keeps its standby, and messages wait for as long as it is too slow. The busiest associations wait longest.

No window stops one chunk and the heartbeats of each association. With 20,000 on one core, heartbeats alone nearly fill it. At 300,000/s offered the roles and the standby held, but 11 associations ended, with the peers' cores full too.
Duplicates no longer start tests of paths while we are late, which was not measured by itself.

The 128,000 associations that dial at once are not traced. Round-trip samples made 64,000 take 3 s to open, against 2 s for c223497, and are now rationed in an avalanche. But on six cores the peers were the limit at the power cut: 5.1 s for c223497, 4.6 with all samples and 8.6 with the ration, in one run each.
