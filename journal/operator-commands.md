# The operator's commands

**Decision.** No command may hold up the loop, since all traffic waits for it. Commands fetch associations in small pieces, and do their
formatting and capturing elsewhere. A rolling upgrade runs the operator's own command, and supplies only the order, the checks and the stop.

**The rule:** nothing that an operator does may hold up the loop, since all traffic waits for it.

- **Listing and counting associations** asks the loop for 128 at a time, and formats them on another thread. With 2,000
  associations, `status` took 42 ms and `associations` 130 ms from start to exit, and the loop counted no stall. The count of
  exposed associations has a URL of its own, so that whoever polls `/status` or `/health` never causes a walk.
- **`capture`** was to be a tap in the daemon. It uses libpcap in the command's own process instead: no branch on the data
  path, no queue to bound, and it shows what really passed the fence. The price is `CAP_NET_RAW`, and that a packet which the
  standby relays shows only on the standby.
- **Metrics** are plain integers on the loop. The Prometheus objects are made for each scrape, from a copy.

**`drain` believed the primary, and was wrong.** Its test stopped the standby and at once drained the primary. The primary
had not yet waited out its mate's silence, so it called itself protected and handed over to a dead process. Nothing was
lost (it took the role back 130 ms later), but that is the very thing `drain` is there to refuse. It now needs the standby to answer for
itself. `fleet status` does not believe the record, for the same reason: two machines that die together leave it looking healthy.

**`fleet roll` restarts nothing itself.** A restart through the gateways' own port would need every pair's key in one
place, and could not install a package. It runs the operator's command, and supplies the order, the checks and the
stop. Because names and addresses in that command come from records that the pairs write, they are checked to be plain names and
addresses. "Protected again" is not enough to go on, as it is also true in the moment before a restart takes effect; the
roll waits for a new start time.

**Changing the pair's key** needs a time in which both are accepted. Heartbeats and commands try each key, and a link's
dialler names the one it uses. The embedded arbiter needed no change: its client sends each request under both keys, which is
harmless since every request may be repeated.
