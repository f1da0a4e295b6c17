# Without `wal.always`, a WAL that was filling passes for damage

**Found by** the scenarios `spool-memory` and `spool-twins-memory` of the outside check, which had never run on 3.0.0. Status: open. No fix was tried.

**How it shows.** The primary drops its standby, and crashes 1 to 20 ms later, while it writes its first WAL behind a backlog of 30 MB. The former standby has a whole copy. The application gets every message, and is then told that the spool is damaged. That happened in four tries of four, two of them on b1233cd7.
Once on b1233cd7 an empty, damaged spool of set-aside messages stayed too, which only an operator can remove.

**Cause.** Not traced. The primary logs `wal_incomplete`. It may be what the scenario `admitted` [showed on 3.0.0](runs-of-69486e1d.md#scenarios-on-those-two).

**Test.** `[spool-memory-9101]`, in `make slow-tests`. The runs above had a lighter load than that scenario's own, and the marked test has not been run.
