# An association whose handshake met one fault stalled for up to 11 s at the next

Review: new; akin to B73. Found by the check of the promises. Status: partly mended.

**How it showed.** With faults less than a second apart (`cuts-twins`), young associations of `tuned` and `carrier` peers stalled for 3 to 11 s, and those that were closing were aborted. With adoption, one stalled for 6.5 s in `at-once-always`.

**Cause.** Each had sent three to nine INITs. usrsctp takes the whole handshake for the round trip to the address that it dialled. At a timeout it resends only what is older than three times that, whatever RTO.Max says.
It takes dozens of samples to set that right, and a young association has had few.

**Fix.** See `GiveRoundTripSamples`. Right after the handshake usrsctp sends a heartbeat to our other address. The primary answers it 60 times more, with the dialled address in place of that one, and the peer takes each for a sample.
Only a heartbeat with usrsctp's layout is treated so, and only if the peer has reached the dialled address in the last second.
The first form demanded that the mate serve. In `close-plain` 173105 a handshake came through a standby that was still catching up, got no samples, and aborted at one lost chunk. Its next heartbeat never came, so they cannot be put off.

**Tests.** `RoundTripSamples.*` check the packets. With real peers, `cuts-twins` seed 1 had a worst stall of 8.3 s and lost 21 associations before. With the samples it had 1.3 s and lost one, whose peer had
[not confirmed the survivor](bug-unconfirmed-survivor.md) because the standby's answer was lost. That is mended too, and seed 1 now passes. So does `close-plain` 173105, though it showed the bug only by chance.
Seed 831 had no stall over 1.4 s, but lost four closing associations to other bugs.

**Cost.** We cannot see the lost INITs, so every new association of usrsctp costs two full packets. It is a departure from RFC 9260, 8.3, which wants a heartbeat's bytes back unchanged, and it rests on that library's layout.
The samples include the time that the heartbeat waited in the pair, and they leave the peer's estimate of the variance near zero. If the dialled address has died just after the handshake, they can cost one more timeout.

**Limits.** Samples that [wait for a second](bug-late-samples-lengthen-the-timeout.md) are dropped. If the other address is dead during the handshake, the samples come only with the first heartbeat that reaches it, and not at all if the peer is idle then. FreeBSD has the same layout, and gets them too.

**Considered, and not built.** With a closed window usrsctp resends a chunk of any age, but only if less than a packet is in flight, and we would not know when to close it.

Attacked: a first heartbeat that came late vouched for a dialled address which the peer might have found dead, so the last second is now demanded. The check of the layout is stricter; Linux's information has another size. Both were found by reading, and have unit tests.
Answers with the bytes unchanged would need a heartbeat to the dialled address, which comes too late or never. `close-plain` 81407 passed. `cuts-twins` 81407 and 1 stalled for at most 1.6 s, and each lost [one closing association](bug-unconfirmed-survivor.md).
A dead primary whose clock had been ahead made its successor vouch for the dead address. Mended: `RoundTripSamples.*ClockWasAhead`.
An avalanche of handshakes, and a real distant peer that gets the samples over a shorter path, were not run.

**It showed once more,** in `plain` 71103 (the check, `git show d15bcc54:docs/results/promises/4e66245.md`). A peer dialled the standby's address during a pause and needed three INITs. The primary dropped the standby's catch-up between the COOKIE ECHO and the heartbeat,
and a rule then withheld the samples, so as not to vouch for an address that had left with the mate. The peer lost its first DATA there, did not resend it, and aborted 2.5 s later. That is just when the samples are needed, so the rule is gone.

`RoundTripSamples.AreGivenThough*` fail with the rule. They replace a test that demanded it. The scenario `slow-handshakes` widens that gap. With seed 1, 29 slow handshakes got no samples, seven associations were lost, and the worst stall was 3.8 s.
Without the rule one got none, because its heartbeat went to the absent standby. None was lost, and the worst stall was 1.1 s. `plain` 71103 passes, though it showed the bug only by chance.

The cost is that a peer whose association is under a second old may try a dead address again, as older associations do. Under the same load, 21 crashes and power cuts stalled for at most 1.07 s with the rule, and 1.05 s without.
The second run lost one association that had got its samples before the fault. It aborted behind its own burst, apparently [while closing](bug-closes-that-meet-a-dead-path.md).

**The samples were sent only once.** With seed 2, on a host that was often stopped, `slow-handshakes` lost three associations at one fault of nine. Their heartbeats came about 10 ms after the standby had frozen, and no samples reached the wire.
We took them to have perished while the lease had lapsed, so late samples are now [corrected and sent](bug-late-samples-lengthen-the-timeout.md) (`SamplesThatWaitForTheLease.*`). Seed 3 then passed, but seed 2 still lost two.
Heartbeats that came a few milliseconds later did get their samples, after 165 ms. In the first run one peer got only one of the two packets. So the fence probably closed between their release and their sending, which was not proven.
A second copy for every association would double the cost. The primary now keeps its last 128 such packets, and when its lease returns it repeats those that left just before the lapse: `SamplesThatWaitForTheLease.AreRepeated*`.

Attacked: the samples without that rule withstood [the same runs](bug-late-samples-lengthen-the-timeout.md) as their correction.

## A peer on two networks got none

**Found by** the outside check `multihomed` 4902 with 40 churners. It had stalled for 10.1 s, and in another run two `tuned` peers aborted their closes after a fault of one path.

**Cause.** Those two handshakes had taken 1.5 and 3.3 s. The records of the stall were not kept, but three times the latter would fit it. The peer's heartbeat to our second address leaves from its own second address, and often comes before that has answered ours.
We sent no samples to an address that was not confirmed, and the first heartbeat is the only chance.

**Fix.** They then take the path of the handshake. `RoundTripSamples.TakeThePathOfTheHandshake*` is the test.
With it, that seed passed: 16,521 closes were graceful and none was aborted, and the worst stall was 1.7 s. That is one run, and the 10.1 s had not come again in the run before the fix.
