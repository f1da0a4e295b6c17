# A rolling restart takes back the 60 s after `Finish`

**Found by** the outside test of the libraries (libraries-4). Status: open.

**How it shows.** An application stops in order. The standby is then restarted and made primary. An NGAP association is shut down 4.3 s after `Finish`, and not 64 s. All steps are planned ones.

**Cause.** `finished_` is only in the memory of the processes that heard of it (`src/mailbox/absence_clocks.h`). By the code, `hitless exec`, a spare and a resumption from the WAL fare alike.

**Open.** The proposed fix is to record it in the mailbox's replicated state. It has not been tried.

**Test,** expected to fail: `tests/outside/libraries/finish_is_forgotten.py`.
