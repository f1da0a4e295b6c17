# A sound pair said "unprotected", and two verdicts came late

*The half-open association [has been mended](verdict-in-every-form.md#a-half-open-association).*

Found by the simulator's class `verdicts`, and by the restored tests of 1.0.0. Status: mended, but for two seeds.

## The first test of a peer that takes one address

**How it showed.** A sound pair said "unprotected" for up to a second after such a peer had connected (seed 2702384120, at e64fe510).

**Cause.** Three steps each dropped a proof that was still within its age. The standby could not probe while the primary had borrowed its address. The finding of the wall wiped that peer's rows. And the way in counted as a flaw until its first trial was over.

**Fix.** A pair that was protected keeps its proofs through the first two. For a second the third is the caveat `way-in-untested`, unless a trial fails or an operator has asked for one.

**Cost.** A filter that drops only that new peer is called a flaw up to 1.5 s later.

**Test.** `BehindAWall.SoundPairIsPartlyProtectedWhileItFirstTestsANewPeer`.

## The end of light loss

**Cause.** A machine is cleared when twelve losses have failed to come. At 12% that takes 100 probes, which left every 24 ms.

**Fix.** Once some have failed to come, the blamed machine probes every 8 ms. That could exceed a rate limit and keep it blamed, so it does not hurry again after a loss that a hurry may have caused.

| it hurries after so many missing losses | median of 40 faults | worst | over 2 s |
| --- | --- | --- | --- |
| never | 2,192 ms | 2,840 ms | 27 |
| 2 | 2,060 ms | 2,984 ms | 22 |
| 3 | 1,712 ms | 2,468 ms | 10 |
| **5** | 1,412 ms | 2,276 ms | 3 |

In these runs a loss barred the next hurry for 10 s. That would never have cleared a very light loss behind a rate limit, so it now bars only the next run of answers.

**Tests.** `Probes.LightLossIsClearedWithinTwoSeconds` and `RateLimit.KeepsNoMachineBlamedWhoseLightLossIsOver`.

## A primary that hears its peers, but cannot reach them

It reported only every third of its first 13 silent rounds, and so gave way after 220 ms. It now does that for 10, which are thirty probes in a row. `Probing.RepeatedAnswerHoldsUpNoVerdictForOver200Ms` is the test.

## Two seeds that stayed unprotected for 5 s after a repair

Both were traced at e64fe510. In 2702326024 the standby did not know that it was blamed, and probed at the routine rate, which [has been mended since](bug-trials-of-a-bad-port.md).
In 2702268101 the repair came just as a trial ended, so the next began 3.5 s later. The only peer then had no association for 0.76 s of the rest, and the standby had 17 of its 19 answers when the time was up. No probe could have shown more, so that is left.

## A missed peer that had forgotten its association

**How it showed.** After the fixes above and a change of the simulator, `--class churn` said "protected" amid a fault in seeds 4563 and 4610. At 40c36abc those passed. We did not find out which change had moved them.

**Cause.** The missed peer had forgotten its association, so it answered neither machine's heartbeats. When our end of it went too, the peer passed for dead, and its blame no longer counted.

**Fix.** While a machine is blamed, a peer that is silent to both also gets stateless probes. `sim.keeps_its_doubt_of_a_port_after_a_pause` is the test.

**What is left.** If the peer forgets its association before any blame, the fault goes unseen for as long as that half-open association lasts: seed 4924, one of 1,500. No call depends on it meanwhile.
