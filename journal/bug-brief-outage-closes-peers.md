# A backend that was cut off for 5.5 s rejected its peers' replays

Found by the outside test of the proxy: proxy-15.

**How it showed.** A lone freeDiameterd lost its peers.

**Cause.** Our ABORT was lost, so the next dial restarted the former association, whose session was still open.

**Fix.** A rejected replay is tried once more, on a fresh leg.

**Test.** `Bridges.RejectedReplay*`.

**Cost.** A true rejection closes the peer up to 1 s later.
