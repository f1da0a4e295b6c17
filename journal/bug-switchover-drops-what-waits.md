# A switchover dropped the packets that the primary had read and not processed

**Found by** reading, after the work on the peak.

**Cause.** In a switchover the successor counts on having every packet that the log does not show. But two kinds stayed with the former primary and were freed with it: those that waited for room, and those that its shards had left to the loop between two rounds.
The second kind are handshakes and closes. No acknowledged message was lost, but each such peer waited for its timer, which may be a second.

**Fix.** The former primary keeps them as it does the packets that a standby could not relay, and passes them on 256 in a turn. They count as replayed, so they add only what is new.

**Left.** The packets of a peer that is held back for taking more than its share, and those that wait to fill large holes, are still dropped. Their peers resend them.

**Tests.** `Primary.PassesThePacketsThatWaitOnToItsSuccessorInASwitchover` and `Primary.PassesOnWhatItsShardsHaveLeftInASwitchoverBetweenRounds`.
