# A machine that was paused again and again kept its role

Review: B65. Found by an outside review. Status: mended.

**How it showed.** A primary that ran for 4 ms in every 59 was never taken over. Messages waited 9 to 12 s, peers aborted up to 80 of 400 associations, and the pair said that it was protected.

**Cause.** Each pause that was survived raised the mate's timeout, and nothing added the pauses up. The machine woke without a lease, showed that it lived, and was paused before the answer came.

**Fix.** `pair::Stutter` adds them up at the healthy node, from the stamps of consecutive heartbeats. A standby then takes over, and a primary drops its standby and does not admit it again meanwhile. The primary also withholds the lease,
adopts the address if it may, and discards what that machine relays from peers that have another way, so that they leave it. No format changed, and the healthy node alone needs the new version.

**Tests.** `Stuttering.*`. In the drill the takeover came after 0.57 s, and the worst wait was 0.67 s. With a stuttering standby to which all peers wrote, it was 0.71 s. Nothing was aborted.

**Cost.** A standby that is starved so, for 0.3 s, now costs the protection until it recovers. A stuttering primary is taken over even by a standby that has a flaw, as a dead one would be.

**Not chosen.** Letting the sick node say that it is stuck: it cannot tell its own pauses from those of a host that both share.

Attacked: 16 drills on two busy cores, with and without real-time priority, six of them beside four busy loops of higher priority. All passed, and no node's sum of pauses reached a third of the limit. Sanitizers were not tried.
