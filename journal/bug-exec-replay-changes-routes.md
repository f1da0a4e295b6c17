# A replay gave osmo-stp other routes than it had had

**Found by** the outside tests of the clients, each at a planned restart with Debian's own file.

| how it showed | cause | fix |
| --- | --- | --- |
| Of two ASPs with one point code, the standby got the route. 50 of 50 messages vanished. | osmo-stp prefers the older route, and the links were replayed by their own age. | The checkpoint says when each context was granted. Registrations for one point code are replayed in that order. |
| An ASP that had deregistered one of two keys was aborted. | Its replay named the freed context, which another ASP had by then. | A deregistered context is taken out of all earlier steps. |
| An ASP that had sent a second ASP Up was aborted. | By RFC 4666 that ends its registrations, but osmo-stp keeps them. | They are kept apart, and count again once the program lets the ASP become active for them. |

The same mistake was in NGAP. A gNB's second association was aborted if its first, which had the NG Setup, had ended. Those steps now pass to the oldest association that names the same node (`test_a_nodes_second_ngap_association_outlasts*`).

To replay the second ASP Up itself would suit any program. But in the active state it also brings an Error, which would fail the replay's next step.

**Tests.** `tests/exec_pair/test_registrations.py`, `Succession.ADeregisteredContext*` and `Succession.ARegistrationThatTheProgramHasKept*`.

**Cost.** 16 bytes of checkpoint for each routing key. Registrations that were made under 2.0.0 have no order until the ASP makes them again.

## Contexts that were activated one by one

The outside test of the clients had an ASP register and activate two keys in turn, in its second session. After a planned restart 0 of 100 messages reached the second.
osmo-stp activates a context only when its ASP turns active, and the predecessor had kept that one from the first session. A replay now has the registrations first, if all of them were activated (`test_contexts_that_a_second_session*`).

Its fuzzer also had a restart abort an ASP that was active in a context which only another had registered. osmo-stp had rejected all of that ASP's messages before the restart too, so the abort stays.

## A context that one of its two ASPs has left

The same fuzzer had two ASPs share a context. One was active for that and another, and then sent ASP Inactive for the shared one alone. The second ASP had its traffic. After a planned restart osmo-stp routed that to nobody, and sent both a Notify.

Such an ASP Active and ASP Inactive are both replayed, and nothing orders them against the other link's steps. In override mode the first then displaces the other ASP, and the second leaves none active.

We built a replay that takes the withdrawn context out of the ASP Active, and has no ASP Inactive. All traffic of the three contexts then went to the wrong ASP, since osmo-stp makes an ASP active in all its contexts or in none.
We then thought that a fix must replay the changes of state of all links in their first order, which the checkpoints do not have. But only the last state matters: an activation that lasts now waits
until the other links have withdrawn from that context. That needs no stamps, so it also works for the checkpoints of 2.0.1. If two links each wait for the other, as they may in load sharing, both go on after a quarter of `--claim-within`.
The test is `test_a_context_that_another_asp_has_left*`.
