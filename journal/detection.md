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

## Half an hour with every core busy

`drill/busy.toml` at rated load, with everything on one 8-core virtual machine and a busy loop for each core. Four runs on
four machines; each carried 108 million messages, with none lost and no restart.

| commit | busy loops | `suspect_after_ms` | false takeovers | needless drops of the standby | worst stall, ms |
| --- | --- | --- | --- | --- | --- |
| 2c6cefe | nice 0 | 32 | **2** | 0 | 319 |
| 2c6cefe | nice 10 | 32 | 0 | 1 | 487 |
| 364e90b | nice 0 | 32 | 0 | 1 | 155 |
| 364e90b | nice 0 | 80 | 0 | 0 | 150 |

Nothing changed between those commits that would explain the difference. The stalls that were logged lasted 64 to 101 ms,
and came with no shorter ones before them. During the last two runs a probe slept on each core at the highest real-time
priority. At the one event that it was there for, it was held up too, for 65 and 104 ms: so that stall was the hypervisor's or the
kernel's, and not a lack of priority. From inside it is a pause like any other. On such a host the choice is a hitless
takeover now and then, or a limit above 100 ms.
