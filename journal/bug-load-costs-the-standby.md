# Load alone can cost the standby, and starved gateways lose associations

Review: B69 and B74. Status: open.

**How it shows.** A surge beyond what the link carries, or one message that takes the link over 250 ms, makes the primary drop its standby. A crash then restarts every association. With both gateways and the arbiter on one core at the rated load, 1,038 to 2,040 of 2,040 associations ended.

**Cause.** The log's progress is counted in whole batches, and no back-pressure acts for a mate that is catching up. In overload our SACKs come later than peers with short timers bear. Part of that is the peer's: while one of our addresses is dead, usrsctp walks its whole send queue for each packet.

**Attempts.** None yet. The first two to make are counting progress in bytes, and back-pressure during a catch-up.

**Tests.** `test_drill_passes[thin-link-1]` and `test_promises_are_kept[overload-1]`. They need real time or a starved machine, so they are not run.
