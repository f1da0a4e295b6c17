# While the service addresses were changed, the machines missed each other

**Found by** the outside test of the operator's tools. Neither took a fault.

| how it showed | cause | fix |
| --- | --- | --- |
| With the new address listed first, the restarted standby "did not reach the peers" for good, and `drain` refused. | It asked the segment only for the mate's first address in its own file, which the running mate did not have yet. | It asks for all of them. |
| With shadowing, the role moved twice a second once one machine had given up the old address. | The multicast MAC is a hash of side a's first address. Each machine announced its own MAC, and its card let in no other. A veth has no such filter, which hid that from our tests. | Each machine also joins the shadow MACs that it hears named for its mate's addresses, and asks for them at its start and every 5 s. |

A MAC made from the pair's name alone would be simpler, but a mate of 2.0.0 would not hear it during the upgrade.

**Cost.** One more socket for each of the mate's addresses. With shadowing, one probe of each every 5 s.

**Tests.** `SteeringTest.ProbeIsAnsweredThough*`, `SteeringTest.MachinesThatShadowUnderDifferentMacs*`.
