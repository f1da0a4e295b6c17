# The connections of a vanished machine kept its successor's out

**Found by** the outside test of the core (core-4).

**How it showed.** A machine with 200 workers vanished, and only 184 of their replacements got in. After a second such loss none did.

**Cause.** The gateway writes to each application all the time, so TCP sent no keepalive, and retransmitted for a quarter of an hour.

**Fix.** An application's connection ends after 5 s without an acknowledgement. That counts as the gateway's own hang-up, and so says nothing of the instance.

**Cost.** An instance that is paused for so long that its buffer fills must dial again.

**Test.** `operations/vanished_application`.
