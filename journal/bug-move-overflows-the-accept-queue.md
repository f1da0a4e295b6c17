# A move overflowed the survivor's accept queue, and lost DATA and peers

Found by the outside test of the proxy: proxy-5, A1.

**How it showed.** With 400 ASPs, 2,077 of 7,200 messages vanished and 42 ASPs were shut down.

**Cause.** All legs were dialled at once. Each refusal rested the backend for 0.5 s, data was released after 1 s, and a peer was given up after 16 s.

**Fix.** Four dials are under way at first, and one more for each success, up to 128. A refusal or an overdue dial goes back to four. Only the check takes a backend out. The deadlines count from the move's last progress.

The simulator showed two mistakes of ours. With a queue of one, the check's own association caused the next refusal, for ever, so a handshake now vouches for 0.5 s. And a peer was given up after 32 refusals though all the others were refused as often, so a refusal counts against a peer only if the last was its own too.

**Test.** `Placing.MoveGoesOn*`, `Placing.OnlyAFew*`, `Placing.FullAcceptQueue*`, and the simulator's short queues.

**Cost.** Behind Linux's `listen(5)`, 2,000 peers moved in 5.8 s and 3.8 s, and 400 behind osmo-stp in 3.7 s. M3UA's data waits for that long.
