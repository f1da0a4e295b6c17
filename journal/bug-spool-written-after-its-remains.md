# A spool was written behind the remains of a failed attempt

Review: new, found by reading. Status: mended.

**How it showed.** A disk failed a spool's write and then its removal, as one does that turns read-only, and later recovered. The gateway called the spool safe, and the reader got none of its messages, only `kSpoolDamaged`. After such a release, a later one was confirmed and its messages came again after a restart.

**Cause.** The next attempt appended to the partial file, and counted its offsets from zero. The simulated disk never failed a removal.

**Fix.** Each attempt first removes the partial file, and fails if it cannot.

**Test.** `Spools.Failed*ThatCouldNotBeRemovedSpoilsNoLaterOne`.

**Cost.** One more system call for a spool, and for a release.

Attacked: a real gateway's folder of spools refused every rename and removal (`chattr +a`), and recovered while it ran, after a kill, and after a restart. Each time all messages came once.
A release that the disk had failed was written only with the next one, so its messages came again after a restart, flagged, though the disk had long recovered. Each inspection now tries the cursor or the removal again (`*ReleaseThatTheDiskHasFailed*`).
They still come again if the gateway stops while the disk refuses, as a real one showed, since nothing could record the release. So do those of a damaged spool that could not be set aside.

Attacked: two real gateways whose folders refused every change during some releases, or all, and that were killed 3 s after those had recovered, repeated and lost nothing.
