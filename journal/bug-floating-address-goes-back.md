# A floating address went back to a deaf primary

**Found by** the outside test of networks and the verdict (reports-6). The primary's host dropped all incoming SCTP. It gave way after 0.8 s, and in half of the runs got the address back until 1.2 s. The peer's first retransmission was lost too, so messages waited just over 3 s.

**Cause.** The new primary withholds the address if the verdict blames its mate. But the old primary's heartbeat may say "standby", with no verdict, before the new one has taken over. The standby then threw away the verdict that it had. That was our first guess, and with it mended the script still failed 1 run of 8. The other cause was that the hold-down lets go at once if the new primary's own table blames nobody, and that table can be a round behind.

**Fix.** A standby keeps the last findings while both machines are standbys, and only marks the verdict as out of sync. After a mate has given way for the peers' sake, its address is withheld until the first trial, 3.5 s later, unless the new primary needs the mate.

**Tests.** `StandbysAddress.StaysAwayFromAMateThatHasGivenWay*` fails without the second fix. No test fails without the first: `HolderOfFloatingAddress.DoesNotGetItBackAfterGivingWayForDeafness` plays the whole fault, and never meets either race. The find's script passed nine runs of nine.
