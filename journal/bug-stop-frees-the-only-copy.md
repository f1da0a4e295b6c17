# A deposed primary that was told to stop left with the only copy

Found by the simulator (K1), and shown with default settings by the outside check of the promises (record-2). Status: mended.

**How it showed.** A paused primary woke to SIGTERM, read the messages in its socket, failed to write them, and exited. Its successor had SACKed their repeats, and then came back with an old disk. Up to 45 messages were lost.

**Cause.** A primary left once its WAL had all that *it* had revealed. One that may have been deposed cannot know what its successor has revealed.

**Fix.** `Departure::SaveInput`. A primary with a standby takes no more input, and leaves when its WAL has its whole log, or when the arbiter or the standby has since confirmed that it is still the primary. If it learns that it was deposed, it saves its copy as any follower does.

**Cost.** A primary whose disk has failed, and which reaches neither its mate nor the arbiter, now stays and raises `stop_held_up`.

**Tests.** `StoppingWithUnsavedInput.*`, `sim.stops_a_deposed_primary_without_a_loss`.
