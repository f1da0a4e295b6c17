# The role hook was not told when the gateway was killed

Found by the tests of the known gaps. Status: mended.

**How it showed.** After a crash the hook's last word stayed `primary`, and its next call was `joining stopped`.

**Cause.** A thread of the gateway ran the hook.

**Fix.** A process of its own, `hitless-hook`, runs the commands, and tells of `stopped` when the gateway's socket closes. It notes its last word in `run_dir/role-hook`, which it keeps locked.
So the next one waits its turn, and tells of the stop if the whole service was killed.

**Rejected.** The death watch: a single gateway has none, and its call could overtake a hook that is still running. `ExecStopPost`, which serves only systemd.

**Tests.** `tests/operations/test_role_hook.py`.

**Cost.** One more process, if there is a hook. systemd waits for it before a restart: as long as the hook takes, and at most 2 s. A `stopped` that fails is given once more. Nothing tells of a power cut.

**What the outside test of the fix found.** A slow `stopped` was ended after 1 s and then repeated with 10 s, which held up the next `primary` for 7 s. It now always has 1 s, and is not repeated once it has had that. One that failed at an orderly stop was not repeated; now it is.
