# A backend's close was always taken for its death

Found by the outside test of these fixes: pools-1.

**How it showed.** An STP dropped a hung ASP every 12 s. Each time the proxy replayed it, and it took the AS back from its standby: 296 of 300 DATA.

**Cause.** We had deleted the judgment of a close, as a review advised, and relied on the limit of three moves. But that count is cleared after 10 s, and every watchdog takes longer. We had also deleted its test, and loosened the simulator's judge.

**Fix.** A close passes again once a check that is older than the leg has outlasted it by `dead_after_ms`. The further handshake is held for 3 s. The test and the judge are back as they were.

**Test.** `Bridges.CloseOfAnOpenSessionPassesThrough*`, `Bridges.PeerIsMovedIfItsBackendClosesIt*`.

**Cost.** As in 3.0.0, a backend that closes its checks is believed only at the third close in a row, unless [the peer is silent](bug-hung-peer-is-replayed.md).
