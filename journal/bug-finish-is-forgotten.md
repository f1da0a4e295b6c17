# A rolling restart takes back the 60 s after `Finish`

**Found by** the outside test of the libraries (libraries-4). Status: mended.

**How it shows.** An application stops in order. The standby is then restarted and made primary. An NGAP association is shut down 4.3 s after `Finish`, and not 64 s. All steps are planned ones.

**Cause.** `finished_` is only in the memory of the processes that heard of it (`src/mailbox/absence_clocks.h`). By the code, `hitless exec`, a spare and a resumption from the WAL fare alike.

**Fix.** The primary records the fact `Finished` when an application has finished and no instance is at work, and again when one is. A node that begins to serve takes that over. The clock itself is still each process's own, so the 60 s begin anew with a process that has just started.

It is a fact of its own, and no field of the position, since an application can finish before it has a mailbox. The condition on other instances keeps a finished worker and a busy one from making a fact with each ping.

**Cost.** A new fact, behind `FormatLevel::k3_1`, so the roll from 3.0.0 itself still forgets it.

**Tests.** `NgapApplication.HasThatMinuteUnderAPrimaryThatHasStartedSince`, and `tests/outside/libraries/finish_is_forgotten.py`.
