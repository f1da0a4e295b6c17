# A Linux peer behind a veth cannot connect over IP

Review: B75. Status: partly mended.

**How it shows.** A peer in a container on the gateway's host gets no answer, and the log says `bad_checksum`.

**Cause.** A veth leaves the CRC to hardware that is not there, and a raw socket is not told so.

**What was done.** The log's line and the guide name the cure, `ethtool -K IFACE tx-checksum-sctp off` on the peer. The packet is still dropped: to take a zero for a checksum would also take corrupt packets from a real wire.
A packet socket does learn that the sum was left out, so it could be mended there. That was not tried.

**Test.** `HandshakeGaps.KnownBugInitWhoseChecksumWasLeftToHardwareIsAnswered`.
