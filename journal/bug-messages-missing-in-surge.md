# 1,164 messages were missing when a run of `surge` ended

Status: traced, by provoking it again. A starved usrsctp peer had stopped resending, and the drill gave up on it. No SACKed message had been dropped.

**How it showed.** On a slow host of 8 cores `surge` fell 45 s behind. When the drill ended, 1,164 messages had not arrived "though their associations lived". The run was not kept.
Those words are the judge's for inbound messages that were *never SACKed*: it had other sentences for SACKed messages and for sends. But the note does not say whether those came too.

**Provoking it.** We built the commit of that note (6c09ee21) with its own drill, and ran all of `surge` on two cores.

| how | runs | result |
| --- | --- | --- |
| scale 0.22 | 2 | Associations sent no DATA for up to 23 s, but resumed while others still drained. |
| scale 0.1, beside 6 to 18 busy loops | 3 | nothing missing |
| all peers frozen for the last 8 s, with and without 1% loss | 2 | nothing missing |
| **scale 0.19, seed 3** | 1 | **316 inbound messages missing,** all of one live association |

Of the 316, the peer had never transmitted 239. It had transmitted 28, which were never SACKed. The other 49 had been SACKed in gap blocks, and each had one of those 28 before it in its stream, so the gateway had to hold them.
For the last 12 s of the capture the gateway repeats its SACK, heartbeats are answered on both paths, and the peer sends no DATA. The peers' own programs had been up to 17 s late.

**Cause.** At a timeout usrsctp resends only chunks that are older than its estimate of the round trip, which RTO.Max does not cap. A starved peer takes the wait in its own socket for a round trip, so it then sits on a lost chunk for tens of seconds.
In that state it can also [lose its timer or forget the chunk](bug-peer-never-resends.md) for good; the capture cannot tell which of the three this peer did. The drill gave up after 4.4 s without a delivery, and the judge called the rest lost.

**Fix.** Both halves were mended later that day for other reasons. A COOKIE ACK restarts the peer's timer, and the drill [waits 64 s more](bug-drills-that-could-not-fail.md).
With those, d15bcc54 lost nothing in three runs at scale 0.3, in which one lost chunk was resent after 48 s. Nor did b1e299d2 in one at 0.25, or its successor in four at 0.19, seed 3 among them.

We tried again during 2.0.1, with `hitless-drill workloads/surge.toml --scale 0.19 --seed 3` and seed 4, each on two cores of a busy host. Messages waited for up to 82 and 96 s, which is longer than in the first run.
None of 3.2 million was lost. Both runs failed otherwise: the starved peers aborted 23 and 64 associations.

The judge now says of each missing message whether it was SACKed, only transmitted or never transmitted, so that a report alone answers the question.

**Tests.** `RealUsrsctp.StarvedPeerKeepsWhatWasNeverSackedForSecondsAndThenDeliversItAll` makes the state on virtual time. `PeerThatHasLostItsTimerSendsAgain` and `tests/drill/test_drain.py` fail without the two fixes.

**What stays.** The wait is the peer's own, and a peer that is starved for so long also aborts some associations. That the first run had the same cause is an inference, since its records are gone.
