# A backend that closes its checks could not drop a hung peer

Found by the outside test of the proxy's fixes, as the rest of [pools-1](bug-close-is-taken-for-a-death.md).

**How it showed.** osmo-stp and freeDiameterd close the pool's check. When such a backend dropped a peer whose program hung, the proxy took that for a death and replayed the peer. A hung ASP so took its AS back from the standby, again and again.

**Cause.** The only proof of a close was a check that outlasts the leg. Without one we counted closes, and the count is cleared after 10 s, which is less than any watchdog takes.

**Fix.** There is other evidence. If the backend has sent the peer a heartbeat, and the peer has said nothing since, a replay would tell the backend something false. That leg's close is judged as one that a check vouches for: the peer is moved if it speaks within `dead_after_ms`, or if the backend turns out to be dead. Otherwise the close passes.

**Not chosen.** To clear the count later would close healthy peers after three restarts of a backend. To refuse every move of a silent peer would end one that is merely paused while its backend dies.

**Test.** `BackendThatRejectsChecks.*`.

**Cost.** The silence is not stored, so a takeover between the heartbeat and the close costs one more replay. A backend that drops a peer without having sent a heartbeat is still believed only at the third close in a row.
