# No ARP replies on an interface that is given by an alternative name

Review: new, found by reading the host's changes since c223497. Status: mended.

**How it showed.** With `interface = "enp0s3"`, where that is an `altname` of `eth0`, the host's ARP replies for its service addresses were dropped. A peer that asked had to wait for an announcement, which comes every 10 s.

**Cause.** The table `arp` [drops replies on all other interfaces](bug-fence-that-was-not-there.md), and was given the names from the file. The kernel finds an interface by any of its names, but nftables compares only the main one. c223497 has no such table.

**Fix.** The rule has the main name. That has no cost.

**Test.** `HostChanges.InterfaceThatIsNamedByAnAlternativeNameIsAnsweredOn`.

Attacked: only read. No other rule names an interface.
