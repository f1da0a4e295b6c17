# How long to wait before acting on silence

**The problem.** The detector's limit is most of a takeover: about 32 of 36 to 45 ms, the rest being the swap and the
journal's first sync. A wrong suspicion is hitless in itself, but leaves the pair unprotected until the loser has caught
up: 20 to 100 ms at rated load, half a minute with full windows. A real failure inside that time ends the associations.

**32 ms, eight heartbeats.** The aim for a takeover was 30 ms, which needs a limit near 20. We left it at 32 and miss the
aim, because the virtual machines that we measure on hold up a whole process for 10 to 25 ms now and then, with nothing
else running. `suspect_after_ms` is the operator's to lower on quiet hardware.

**Silence counts only while the listener runs** (`pair/watch.h`). A host that stalls both machines at once then causes
nothing, and a node that wakes from a pause does not blame its mate.

**What caused the first false takeovers was us.** On an oversubscribed machine a turn that read or sent a fixed number
of packets took 10 to 30 ms, and one run saw eight changes of primary in 30 s. Turns are now bounded by time.

**A quiet link is not a dead mate.** The primary first dropped its standby after 32 ms without heartbeats on the link,
even while it heard them on the management network. On separate virtual machines, whose network stalls single paths for
30 to 150 ms every few seconds, that happened 250 ms before a real partition of the primary, and all 660 associations
restarted. A mate that is heard elsewhere now gets `slow_standby_ms` (150). The price is a stall of that length when the
link is really cut, in place of 35 ms; the failure of a machine is no slower.

**Both limits must exceed what the network does by itself.** Those machines needed `suspect_after_ms = 250`.
