# Changed tests of 3.0.0: hosts and fleets

| test | what it demanded | what it demands now | why that is as strict |
| --- | --- | --- | --- |
| Every test that starts etcd, in `tests/arbiter` and `tests/operations` | Its checks, against an etcd with `--bcrypt-cost 4`. | The same, against etcd's default cost. | Only the server is slower. |
| `HostChanges.FenceAndRulesThatSomethingHasRemovedArePutBack` | Some table returns after a flush, and by then the fence works. | The node's ordinary table returns, and the fence returns and works, each within the same 3 s. | A held table is now always there, so the table is named. The rules now return before the fence's next look, so their return no longer serves as the wait for it. |
| `HostChanges.RulesThatAreTakenOutOfTheirTableArePutBack`, `test_doctor_and_the_verdict_name_rules_that_the_gateway_cannot_put_back`, `test_drain_heeds_a_flaw_of_the_primary_while_the_arbiter_is_away` | They took the only table's name from a listing. | They name that same table. | The checks are the same. |
| `HostChanges.ProcessThatHasRunOutOfDescriptorsGoesOn` | A look at the rules without descriptors does no harm. | The same, with a flush that brings that look on, and the rules must return afterwards. | There is no look without a change any more. |
| `test_a_wrong_name_is_refused_or_leaves_nothing_behind` | The host has exactly the node's two tables. | It has exactly those, and the running process's two held ones. | Nothing else may be there, and still nothing after `clean`. |
