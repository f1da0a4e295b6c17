# With many checkpoints no instance could attach
Review: B38. Found by an outside review. Status: mended.

**How it showed.** With 20,000 checkpoints of 8 KiB, a new instance's connection overflowed and it bid again, without end.

**Cause.** The gateway wrote 1 MiB of `Inherited` in each turn, with no flow control, and the host closes a connection that has 64 MiB waiting.

**Fix.** After 8 MiB it waits for the gate, and then for the connection's backlog to fall.

**Test.** `WhatANewOwnerInheritsWaitsForItsConnection`.

**Cost.** A round trip to the standby for every 8 MiB.

Attacked: 10,000 checkpoints of 8 KiB on a real gateway, which was killed as a successor attached. That inherited them all.
