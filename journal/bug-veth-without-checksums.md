# A Linux peer behind a veth could not connect over IP

Review: B75. Found by an outside review. Status: mended.

**How it showed.** A peer in a container on the gateway's host got no answer, and the log said `bad_checksum`.

**Cause.** Linux leaves the CRC to hardware, which a veth does not have. It notes that on the packet, and a raw socket is not shown the note.

**Fix.** A packet socket is shown it, and gets each packet before the raw one. `OmittedChecksums` keeps one for each address, which takes only SCTP with a zero for its checksum. When a raw socket delivers
such a packet, the sum is filled in if that witness has seen the same bytes with the note. A packet ring has the note itself. A zero that came by a wire is dropped as before, and the host's firewall still applies.

**Tests.** `VethChecksums.*` send packets with and without the note through a veth and a bridge. The kernel that we test on has no SCTP, so they set the note as a virtual machine's card does.

**Cost.** Directly over IP, each IP packet that the host receives passes one more short filter for each service address. Such a peer's packets each take one more system call.

**Limits.** A packet with IP options or extension headers, or one that the host's own NAT has rewritten, has no witness. The NAT sets a sum only if the packet had one, so that peer still needs `ethtool -K IFACE tx-checksum-sctp off`.

Attacked: with over 1,024 packets waiting, as when all of a peer's associations return at once, the witness forgot them and they were dropped. It now remembers 65,536 or more, and reads 4,096 ahead for one packet
(`VethChecksums.AreFilledInThoughThousandsWaitInAnotherQueue`). By reading, nothing from a wire can pass, and the packaged unit allows the socket. A flood of zeros that no raw socket takes can fill the witness,
and then costs such a peer packets. Linux's own SCTP, and its segmentation offload, were not run.
