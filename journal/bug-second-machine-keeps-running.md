# A second machine with a live node's name no longer stops in time

Review: new, found by `make promises`. Status: open.

**How it showed.** At c223497 such a machine stopped with `side_taken` after 3.5 s, 4 times of 4. At f1f1ec9 it was still running after 10 s, 4 times of 4, and had logged nothing since its start.
It had link and management addresses of its own, and the pair's calls were not affected.

**Cause.** It began with 53a763f, which made `wal.always` the default, and does not show with `wal.always = false`. By reading, a primary that has a WAL keeps writing the record,
and `Knock::KnockIfQuiet` knocks only at a record that stands still. No fix has been tried.

**Test.** `make promises PROMISES=impostor`. It needs root, so it is not in `make test`.
