# A stateful firewall dropped the pair's own packets

**Found by** the outside test of the core at its limits (peak-1).

**How it showed.** The hosts dropped invalid packets on their output too. After a power cut under a heavy load, the returned standby's SACKs and single packets were refused, and usrsctp aborted 19 to 29 of about 200 graceful closes.

**Cause.** [Invalid packets were made untracked](bug-trial-strands-handshakes.md) only on their way in. A machine also sends for associations that its connection tracking has not seen.

**Fix.** The same rule, for the service addresses as the source, just after the tracking of the output.

**Cost.** One more chain on the way out, with a comparison for each service address.

**Tests.** `RulesTest.StatefulFirewallLetsOutAPacketOfAnUnseenAssociation`, and `tests/outside/limits/outgoing_invalid_packets.py`.
