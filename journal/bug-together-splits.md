# Peers that had to be on one backend were split over two

Found by the outside tests of the proxy and of radio networks: proxy-3, radio-1.

**How it showed.** 100 ASPs that dialled at once were split over two STPs, and 40% of their messages never arrived. With the default, a handover between two AMFs took another subscriber's context.

**Cause.** One refusal took a backend out, and each peer chose anew. The default was `spread`.

**Fix.** The chosen backend is stored, and changes only when it has no such peer left or they must all move. A straggler follows. M3UA, NGAP and S1AP go together by default. The first message shows the protocol, so a dial goes by the listener's last peer, and is corrected before any message passes.

We first guessed by the well-known port too. That would have put silent peers of other protocols on one backend for good.

**Test.** `Placing.PeersOfM3ua*`, `Placing.*Split*`, `Placing.PeersThatWereSpreadStayWhereTheyAre`, and the simulator's check of splits.

**Cost.** The other backends of such a pool stand idle. A plain `drain` takes new peers while the backend has others.
