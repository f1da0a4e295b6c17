# A floating address stayed on a bad port

**Found by** the simulator (K21): `--floating --class ports` failed 23 of 200 seeds. The primary's port lost half of its packets, or the large ones, and it kept its role while the pair said "protected".

**Cause.** A machine is blamed only if it does worse than its mate. But the standby probes such a peer from the floating address, so its answers pass the primary's port too, and both did equally badly.

**Fix.** The standby borrows the address, and compares what it then gets.

- *Large packets.* That was already done when the holder got no answer at all. `JudgeHolder` now takes any failed round.
- *Loss.* `HolderTrial` sends 32 probes during a loan. If 31 are answered, and the holder then goes on losing a quarter of its own, the holder is blamed for heavy loss. The standby says so in a new field of its heartbeat.

**What failed.**

- To feed the loan's probes to `LossComparison` was given up on paper. Its counts report a loss later than an answer, so on a long path a run of answers proves nothing. To leave out the standby's losses between loans would blame the holder for the peers' own loss.
- The first version failed 6 of 200 seeds, five of them with three round trips in four lost. We guessed that the silences were too long to count as scattered, and allowed 1 s behind a wall: 2 of 300 were left. The other cause was that a machine counts nothing for 0.5 s after its mate has had its address, and each lost peer made the mate borrow it twice a second. Loans are now exempt for such peers.
- That made the holder be blamed for the peers' own loss in 14 runs of 39. The borrower's failures are excused around a loan, and its answers still counted, so it looked perfect. Those failures now count in the holder's favour.

**Result.** 397 of 400 seeds pass, and the worst stall is 1.0 s. The other three had shadowing, where a primary that misses only some peers never gives way, and such a peer has no other address to turn to. The standby now sends to those peers from the floating address. After that, 260 of 260 seeds with varied settings passed.

**Cost.** Heavy loss on the peers' own ways moves the address for about 0.2 s, twice in three minutes: see [the count of moves](bug-trials-move-an-address-too-often.md). Light loss on the holder's port still goes unseen.

**Tests.** `HolderOfFloatingAddress.*`, and `sim.takes_a_floating_address_from_a_bad_port`, which was a known bug's. `sim.serves_a_floating_address_that_a_shadowing_primary_misses` has the case with shadowing.
