# A standby took its own wait for a silent segment

**How it showed.** In one full run of seven, `test_pair_is_protected_if_every_peer_takes_only_one_address[b-a]` found the flaw `standby-peers` on a sound pair.

**Our wrong guess** was the loan of the address, because the log had "has not lately shown" for 0.4 s, 1.8 s after the association came up.
That is another check, and it was true: a new peer that takes one address has yet to be probed from it by both machines. The test waits for that. The flaw that failed it came four seconds later, too briefly for the log.

**The trace.** Ten such sites ran side by side for a minute, with the routers' tables watched. In seven of them, within the same second, the standby was reported, and the routers that we looked at had just given its address to the primary, with no trial under way.
So the cause was something that all network namespaces share.

**Cause.** The standby asks its host to probe the segment every 25 ms, and took 200 ms without an answer for the loss of the segment. The primary then adopts its address, so that it cannot probe, and "does not reach the peers".
But the host's thread waits for the kernel's lock on interfaces, which any program can hold. We measured waits of up to 166 ms for that lock beside other tests, though not at the moment of a failure.
Stopping that one thread for 0.5 s gave the same flaw in 3 runs of 3. The probes had never left, so this broke the rule that a node's lateness is no evidence against its port.

**The mend.** The host says when that thread has been busy for 50 ms, and such time does not count as silence. A trial of the way in is broken off meanwhile, since the address may not have moved.
The excuse ends after 1.5 s, because a machine that is so late could not adopt an address in time either.

| other option | why not |
| --- | --- |
| A thread of its own for the probes | It would not wait for the lock, but still for a core, and a hung thread for the addresses would go unseen. |
| A longer timeout | Every real cut of the standby's port would stall its peers for longer. |

The tests are `BehindAWall.*Host*`.
