# One lucky answer made a lossy port "protected"

A machine that has been blamed for a cut is now in doubt until eight probes in a row have been answered. Blame for the loss of large packets stands for as long. So behind a port that loses three packets in four, the verdict no longer goes back to "protected".

**How we knew.** `test_a_verdict_of_loss_stands_while_the_only_peer_seems_silent` failed about once in a hundred runs. With two real nodes on virtual time it shows at the 25th onset of such loss.

**Cause.** The first ten rounds all fail in 7% of the onsets, which is the rule for a cut (`some-peers`). If the small probe of the last round passed, it is named `loss`, as for a port that drops large packets.
One answer ended either. A run of over 300 ms is not counted as scattered loss, so the comparison of losses began from nothing, and needed another half second.
The earlier guess, that the tally starts again after a silence, was half right: it had never started.

| option | result |
| --- | --- |
| Each way needs several answers to be cleared | Not built. With thousands of missed peers it multiplies the length of a trial. And quick probes hide failures from a way's record, since a later answer overtakes them. |
| Ten answers of the machine in a row, for at most 2.5 s. Loss by size counts as heavy loss, which takes 32 | It mended the flicker, and failed 12 tests. Stateless probes and narrow paths bring no answers that count, so those waited for all of the 2.5 s. |
| The same with eight, ending after 150 ms without any outcome | Three tests still failed: a port that dropped large packets must be cleared within 0.5 s. |
| **That, and eight answers for the loss by size too** | Chosen. A repair shows about 0.13 s later than before. |

**One peer of many.** The run first counted any peer's answers, so the sound ones completed it, and a lossy way to one peer was called protected between two blames. Now only the peers that were missed count, and they are probed every 50 ms meanwhile (`WayToOnePeerThatLosesThreeInFour.*`).
That did not hold on the real programs (limits2-4): 5 to 8 spells of "protected" in a minute. The first test had no adoption. With it the standby loses its address, so it counts as cut off from all, and any peer's answers cleared it. Now they count only if no single peer has been blamed, and the script shows no spell.
We first guessed at the 150 ms, and allowed 1.2 s once a missed peer has answered. That alone changed nothing there, and stays for peers that are 40 ms away.
The repair of one peer's way so shows after 0.4 s. To hurry while the blame still stood made the pair rely on that peer's quick probes for too long afterwards. Between two blames the pair is partly protected, with the check untested.

**Another bug that this redrew** (`hitless-sim --class verdicts --seed 93`). A held-down standby's trial ended after 0.7 s though its only peer, which ignores that address, had no association just then. The next came 3.5 s later.
Such a trial costs nobody anything, so it now lasts until it has shown something. Two guesses before that were wrong: the standby had never been answered in that trial, and counted as untested.

**Tests.** `PortThatLosesThreeInFour.*`, `StandbysAddress.StaysOnTrialUntil*`.
