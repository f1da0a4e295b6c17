# A backend was known by its name

Found by the outside test of the proxy: proxy-9, proxy-10, A5, A6.

**How it showed.** A new address left the peers on the old server, unwatched. A new name, which a weight needs, evicted them all.

**Cause.** The name was the key.

**Fix.** A backend is matched by its addresses and port. Other entries name it by an id that never changes, and that is the name in what 3.0.0 has stored.

**Test.** `Placing.NewName*`, `Placing.NewAddress*`.

**Cost.** None.
