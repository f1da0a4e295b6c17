# The pair took a steering hook's work for done

**Found by** the outside test of the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| The standby's hook kept failing. The pair said "protected", `drain` let the primary go, and a peer stood still for 65 s. | A failure was only logged. | It is the flaw `hook`, until a run for that side succeeds. |
| With a hook of 2 s, a machine's mere return stalled traffic for 7.5 s. | The primary let go of the address when its mate meant to hold it, long before the hook had moved it. | A node says that it holds its address only once `take` has succeeded. |
| A takeover by `a` took two runs of the hook. | Side a always came first, though it was only taken again. | An address that has yet to be taken comes first, and releases last. |

**Considered, and not built:** to repeat `take` now and then, as a trial. A hook may interrupt the address while it runs, and one on a machine that is cut off would draw the address back.

**A hook that had broken since its last run** therefore went unseen. Each machine now repeats `release` for its mate's addresses, which every start already does while the mate holds them. It rests a hundred times as long as the last run took, from 2 to 60 s.
A takeover kills such a trial, and takes twice, in case the trial's request lands late. A fault that only `take` meets still goes unseen. To call every pair with a hook partly protected would have said nothing.

**Cost.** One more check in the heartbeats. A hook starts 2 ms later, and up to 50 ms if it meets a trial.

**Tests.** `PairWithAHook.*`, `SteeringHook.*`, `HostChanges.HookThatFails*`, `HostChanges.HookTakesTheMatesAddress*`.
