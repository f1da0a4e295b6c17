# The kernel's fence

**Decision.** An eBPF filter on each interface drops a machine's packets, and its claims to an address, once its lease has run out. The
deadline is absolute and lies in shared memory, so a renewal needs no system call and a frozen process cannot reopen the fence. After a
brief lapse, packets are kept back instead of being lost.

**Problem.** A process can freeze between checking its lease and sending. What it then sends is harmless to the
peer's state (it is history that the successor holds), but its *host* is not harmless: one ARP reply, or one ordinary
ARP request from the old address, moves every peer's traffic back to a machine that no longer serves.

**What was built.** A `tc` filter on the interface's egress (`src/host/kernel/fence.bpf.c`) compares the kernel's
monotonic clock with a deadline in a map that the daemon has mapped into its memory.

| option | verdict |
| --- | --- |
| nftables set element with a timeout | Not built. The timeout is relative: a process frozen just before renewing reopens the fence when it wakes. Each renewal is also a netlink transaction, 250 times a second. |
| BPF map updated by system call | Not built. Absolute, but a call on the loop's thread for each heartbeat. |
| BPF map in shared memory | Chosen. A renewal costs 45 to 70 ns, the clock read included. |
| cgroup or socket filter | Not built. It does not see ARP, which is the part that matters. |
| `tcx` link | Not built. It dies with the process unless pinned, and needs Linux 6.6. A classic filter with a fixed handle stays, and the next process replaces it in one step. |

Cost per packet, sent through a veth and a bridge by an unoptimised test (median of 200 runs of 1,000, on a busy
machine): 9.3 µs without the fence and 8.9 µs with it over IPv4; 10.5 and 10.4 µs over IPv6. It is below the noise.
`tests/kernel/measurements.cc` makes these figures.

**A deadline alone was not enough**, in two ways that turned up while writing down the contract:

- A packet can wait, in a sending thread's queue or for ARP, while the fence closes *and reopens*. So the low byte of
  the packet mark counts the openings, and the filter passes only the current one.
- A deposed machine rejoins as standby, so its fence reopens, while the netlink call that removes the mate's address
  may still be waiting for the kernel's lock. So the map also says which side's addresses are claimed, and that store
  takes effect at once.

**The fence then dropped packets that it should have kept.** With the lease down to 20 ms, `factory-timers` once stalled for
44 s. Short runs with a capture showed 10 s stalls. In most the association's first INIT had gone unanswered, and in one the
peer's probe of the standby's address. The loop had been 11 to 35 ms late in the avalanche of handshakes, the lease had
lapsed, and the fence had dropped what the sending threads had in hand. A lost packet is usually cheap, but these two leave
usrsctp with a 3 s timeout, or with no second path, and it is still in that state when the failure comes much later. We infer
that the 44 s were the same; that run had no capture.

So the sending threads now keep packets back for up to 100 ms after a lapse. We believed that was the cure, and it changed
nothing: the renewal changed the mark, and the packets that had waited were dropped after all. The mark now survives a lapse
of under 100 ms. A node that loses its place closes the fence outright, which still changes it. `factory-timers` cut to 7 s,
on six 8-core machines, four of them for most of the time with a busy loop on each core:

| | runs | failed | of which an INIT went unanswered |
| --- | --- | --- | --- |
| before (87ee4f6) | 198 | 24 | 16 |
| the sending threads wait (fcdb40b) | 72 | 10 | 8 |
| and the mark stays (d40fdb6) | 86 | 3 | 1 |

The last three were all on one machine, whose busy loops had the gateway's own priority. Most of the other failures that we traced were a second timeout of the peer's, at about 3 s.

The few packets that the loop sends itself were still dropped, as it must not sleep. Now no thread sleeps. While the lease is
in doubt, packets stay in their queues, whichever thread would send them, and the turn that renews the lease sends them.
*NoPacketIsLostToABriefLapseWhicheverThreadSendsIt* tries that against the real fence.

**A late lease hid a long lapse.** One soak of 522 faults failed with three old SACKs from a deposed primary, 30 ms after it woke from a pause of 0.6 s. They had been waiting for company
when the pause began. The mark changed only when a lease *opened* a fence that had long been closed. That node's first turn as a follower took 19.8 ms, so by our reading its first lease had already run out when it
was set. It opened nothing, but it made the next lease look like the end of a brief lapse. A test of that sequence let an old packet out. Now any recent deadline ends a long lapse. The peers saw only delayed duplicates.

**Telling pairs apart.** The first idea was a hash of the pair's name in the mark. Sixteen spare bits collide more
often than not among 300 pairs. The filter matches the source address instead, and the mark says only "a gateway's".

**Where BPF is not permitted** (a user namespace, for one) the daemon warns and runs unfenced. Safety never rested on the
fence. But our drills on separate machines run unfenced, and there a primary that was paused in the middle of a turn finished
it 3 s later and sent 11 and 38 old chunks, which failed two runs of three. So the daemon now looks at the clock itself just
before each system call, and throws packets away if the lease ran out more than 100 ms ago. A process that is frozen between
those two instructions still gets one call through; only the kernel can stop that.

**Limits.** It guards one interface: a route that takes the gateway's packets out of another avoids it. It sits before
the interface's queue, so a packet that is already queued there still leaves. The rule against a loaded `sctp`
module's ABORTs is tested with an unmarked raw socket in the module's place, because the test kernel has no module.
