# A true DUNA was dropped while a backend was left

Found by the last round's list: K5.

**How it showed.** By reading. A backend that is left announces the loss of peers that are only moving, and those announcements were dropped with the true ones.

**Cause.** The two cannot be told apart.

**Fix.** The next backend is sent a DAUD for the same destinations. At first its answer always went to the peer, and `proxy_servers` objected to the DAVA. A peer without doubts is now spared it.

**Test.** `Bridges.NextBackendIsAskedAbout*`.

**Cost.** One DAUD for each such announcement.
