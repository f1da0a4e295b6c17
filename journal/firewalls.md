# Rules that a firewall cannot remove

**Decision.** The fence itself keeps the host from answering for the gateway, on the peers' interfaces. The nftables rules cover every other way out, and exist twice: in a table
with an owner, which a flush passes over, and in an ordinary one, which outlasts the process. Neither the rules nor the fence need a packet's mark to stay whole.

**Problem.** Debian's `/etc/nftables.conf` begins with `flush ruleset`. We looked for our table once a second, and until it was back a host with the `sctp` module answered the peers
with ABORT. A Linux peer lost its association at a reload on the primary, and at one on the standby too. Our tests had only shown that the rules return.

| where the rules could be | through a flush | after the process | verdict |
| --- | --- | --- | --- |
| an ordinary table, watched more closely | no | yes | A peer's packet needs only microseconds. Kept for the time after the process. |
| a table with `flags owner` | yes | no | Chosen while the process lives, frozen or not. |
| the same with `flags persist` | only while owned | yes | It needs Linux 6.9, and is no better than the two together. |
| the fence | yes | yes | Chosen. It sees only its own interfaces, nothing inside IPsec, and needs BPF. So the rules stay. |
| `ip rule`, or an IPsec policy | yes | yes | Not built. systemd-networkd and IKE daemons flush those in their turn, and neither sees ARP. |

The fence knows the host's SCTP by its socket, which is not raw. The kernel's control socket, which sends the ABORT for a stray packet, is one of those. A test runs that on Debian's kernel, with the unit's capabilities.

The ordinary table is put back when the kernel reports a change of the ruleset, so the look once a second is gone.

bird's guard is needed when no gateway runs, so it has a small service of its own that holds it.

**What is left.** A flush *while no process runs* still removes the rules until the next start, 250 ms after a crash. The fence covers the peers' interfaces meanwhile. ARP on other interfaces, tunnels, and hosts without BPF are not covered. That takes two events, and is a known issue.

**A cost.** `nft list ruleset` prints the owned tables too, and a file that was saved from it cannot be loaded while their owner lives. The guide says to leave them out.

## Marks

Calico clears bits 16 to 19 of each outgoing packet's mark, and ours has one of them. Our own rule then took the gateway's SCTP for the host's, and dropped all of it. Over UDP the fence took the packets for a stranger's, and passed them without a lease.

We first thought of other bits, or a setting. But a rule that restores a connection's mark overwrites them all. So our chain now comes before every other, at priority -10000, where the mark is still the sender's. The fence comes after them all, and so knows the gateway's packets by their protocol and port as well.

Where marks are changed, the fence cannot tell a packet's generation. A packet that waits for ARP while the fence closes and opens again may then leave. It is history that the successor holds, so the peer sees a delayed duplicate.

## Runs

On Debian's 6.1.0-61 under emulation, with the kernel's own SCTP as the peer and three reloads in each run:

| | echoed | the association |
| --- | --- | --- |
| 8d79fdb8 | 73 of 73 | reset at the first reload |
| reloads on the primary | 130 of 130 | lives |
| reloads on the standby | 140 of 140 | lives |

With Calico's mask on both hosts, 280 of 280 messages were echoed, the latest after 20 ms.

## After a crash

The death watch now removes the service addresses once it has told the mate. A host that lacks the address answers no ARP and no SCTP for it, so a flush then does no harm.
A service that holds the tables, as for bird, would also cover the kill of both processes, but needs a unit of its own. That case stays a known issue.
