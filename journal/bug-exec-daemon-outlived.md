# `hitless exec` missed a daemon's failure

Found by the newcomer's trial (newcomer-4), after it had failed `make test` on a busy host.

**How it showed.** A program forked twice, and later failed with 3. `hitless exec` exited with 0, or not at all while a helper lived.

**Cause.** The sidecar heard the daemon's first socket call only after the daemon's parent had left. That parent was then no ancestor of a caller, so it counted as a bystander, and its child did not become an heir.

**Fix.** When a bystander is reaped, those of the sidecar's children that have made socket calls become heirs.

**Cost.** None.

**Test.** `test_the_failure_of_a_daemon_is_the_end_though_its_first_call_is_heard_only_after_its_parent_has_left`.
