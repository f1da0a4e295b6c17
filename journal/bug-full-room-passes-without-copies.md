# Messages passed without copies while the copies' room was full

Found by the last round's list: K3.

**How it showed.** By reading. What a dead backend had acknowledged and not read was then gone.

**Cause.** To wait would have stopped the whole pool, so the proxy went on.

**Fix.** While the room is full, each backend may have 64 MiB more. That returns as the ring turns, unless some of its copies are held. Then its own peers wait.

**Test.** `Copying.WhileTheRoomIsFullOnlyThePeersOfABackendThatHasSpentItsShareWait`. No real pair was run with a full room.

**Cost.** A healthy backend gets only about 1 MB a second while the room stays full.
