# A Connect was refused for room that earlier aborts had freed

Found by the outside test of the core's mends (engine-2). Version 3.0.0 does not have it.

**How it showed.** An application had 200 associations to one peer, which was its `peer_max_associations`. It aborted them all, and dialled 200 anew. In three such rounds, 124 of the dials were answered with `kNoRoom`.

**Cause.** Requests are to be carried out in order. But [aborts are paced](bug-aborts-stop-the-loop.md), so all but the first 50 still counted against the limits when the dials came. A `Connect` ended a waiting association only if it named that one's ports.

**Fix.** A `Connect` that would find the peer or the pair full first ends one association whose abort waits, and prefers one of the same peer. One that finds its ports in use ends those that hold them, and is tried again. That also covers a permit with few ports, from which the gateway draws one.

**What we considered.** To try again after `kNoRoom` too would be shorter, but the first try counts in `refused_handshakes`. To end a waiting association at every `Connect` would undo the pacing for a proxy that moves its peers.

**Cost.** At a limit, aborts go as fast as the dials behind them, and not at their own pace.

**Tests.** `ConnectBehindAborts.*`.
