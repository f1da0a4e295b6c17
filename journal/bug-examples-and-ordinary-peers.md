# The examples died of ordinary peers, or harmed them
Review: B33. Found by an outside review. Status: mended.

**How it showed.** The README's program died at every start once a peer had sent and closed, or had sent on a stream that it does not take. `hitless-m3ua` stopped for all links when one stopped reading.
`hitless-echo-c` aborted a healthy peer that had a backlog of 6 MiB.

**Cause.** An error that was not caught, a wait with no end, and a full buffer that was taken for a dead peer.

**Fix.** The README's and the guide's program catch `hitless.Error`. They, `echo.c` and the `count` examples wait 4 s for room, and only then abort.
`hitless-m3ua` commits each link by itself, so it neither waits nor aborts. It refuses a link that its checkpoint has no room for, and ignores a message of over 64 KiB.

**Test.** `tests/client/test_awkward_peers.py` runs them as printed.

**Cost.** In the short programs, a peer that stops reading holds up the others for 4 s, once. The guide says so, and points to those that do not wait. `hitless-m3ua` makes more commits.

Attacked: by reading the README's, the guide's, `echo` and `count` against `Deposed`, `Lost` and the notices after them, and by their tests against an older gateway. They held.
