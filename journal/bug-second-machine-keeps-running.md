# A second machine with a live node's name no longer stops in time

Review: new, found by `make promises`. Status: open.

**How it showed.** At c223497 such a machine stopped with `side_taken` after 3.5 s, 4 times of 4. At f1f1ec9 it was still running after 10 s, 4 times of 4, and had logged nothing since its start.
It had link and management addresses of its own, and the pair's calls were not affected.

**Cause.** Not traced. 383e6db changed when a node knocks, and has the primary prove that the arbiter takes writes.

**Test.** `make promises PROMISES=impostor`. It needs root, so it is not in `make test`.
