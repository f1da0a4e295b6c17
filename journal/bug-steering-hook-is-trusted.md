# The pair took a steering hook's work for done

**Found by** the outside test of the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| The standby's hook kept failing. The pair said "protected", `drain` let the primary go, and a peer stood still for 65 s. | A failure was only logged. | It is the flaw `hook`, until a run for that side succeeds. |
| With a hook of 2 s, a machine's mere return stalled traffic for 7.5 s. | The primary let go of the address when its mate meant to hold it, long before the hook had moved it. | A node says that it holds its address only once `take` has succeeded. |
| A takeover by `a` took two runs of the hook. | Side a always came first, though it was only taken again. | An address that has yet to be taken comes first, and releases last. |

**Considered, and not built:** to repeat `take` now and then, as a trial. A hook may interrupt the address while it runs, and one on a machine that is cut off would draw the address back.

**The attempt that failed.** Each machine repeated `release` for its mate's addresses every 2 to 60 s, and a takeover killed such a trial. An outside test broke it twice, with hooks that had worked.
One whose `release` simply deletes the route took the mate's away, and stalled a sound pair for 8 s. One that was killed while it held a lock blocked every `take`. The trial is undone. A safe one needs a verb of its own, which existing hooks lack.

**The verb `check`.** A hook gets it only if `steering.hook_check_interval_ms` is set, because one written as "if `take`, else release" would give its addresses up. No harmless call can find out whether a hook knows the verb. The check has a thread of its own, so no `take` waits for it. A hook without it is a caveat, and fails only if its program has gone.

**Cost.** One more check in the heartbeats. A hook starts 2 ms later.

**Tests.** `PairWithAHook.*`, `HostChanges.HookThatFails*`, `HostChanges.HookThatHasBroken*`, `tests/operations/test_steering_hook.py`, `HostChanges.HookTakesTheMatesAddress*`.
