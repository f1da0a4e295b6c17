# A killed program's kernel went on acknowledging, and those copies expired

Found by the outside test of these fixes: pools-7.

**How it showed.** With `retain_ms = 1000`, 200 to 300 of 4,500 DATA were neither read nor listed.

**Cause.** Linux keeps a closed leg until its own sends are acknowledged, and meanwhile discards DATA with an open window.

**Fix.** After any sign of a death, the ring is at least 60 s long for that time. To hold every older leg's copies instead would keep them all for a backend that closes its check every 20 s.

**Test.** `Copying.RingOutlastsALeg*`.

**Cost.** Those messages are listed, but do not go to the healthy backend until that leg ends.
