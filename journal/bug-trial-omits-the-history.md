# The arbiter's trial did not try what a takeover writes

**Found by** the outside test of the guards.

**How it showed.** The pair's etcd role lost its right to the history's keys. The pair stayed "protected", and nobody took over when the primary was killed.

**Cause.** etcd refuses a whole transaction for one forbidden key. A takeover also writes an entry of the history, but the trial kept the epoch, and so had none.

**Fix.** Every trial has one. A trial never matches, so nothing is written. It is about twice as large, and so also shows that a takeover fits in the embedded arbiter's datagram.

**Test.** `Etcd.TrialFailsUnlessEveryKeyOfATakeoverMayBeWritten`.
