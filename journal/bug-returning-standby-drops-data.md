# DATA that reached a returning standby was dropped

Found by the check of the promises. Status: mended.

**How it showed.** In `adoption` 710301 the standby was cut off for 1.2 s, was dismissed, and joined again 10 ms later. DATA that came to its address then went unanswered. The peers' timers had backed off at the cut, so they waited 3,056 ms.

**Cause.** A standby keeps the DATA that it cannot relay, but only if its copy shows that DATA to be new. That left three gaps, which we found by reading, as the run's records were gone.
What it had kept died with its role. A joining node kept only heartbeats. And an empty copy knows no association, so nothing looked new to it.

**Fix.** The kept packets pass from role to role, and a copy that is not whole keeps all DATA. It is sifted and relayed once the node is the standby. `ReturningStandby.*` sends a chunk once at every moment of a return.
