# A stateful firewall dropped every SHUTDOWN ACK of some closes

**Found by** the outside rig, with two networks and stateful firewalls: 5 to 7 closes in 3,000 were aborted. No message was lost.

**Cause.** A capture showed that each peer had dialled our address on one network from its own on the other. The first path to answer a heartbeat, which was the standby's, became our best.
The peer's five SHUTDOWNs went to our other three addresses, and all five answers left by that path. It carried DATA and SACKs, yet the peer took no SHUTDOWN ACK from it.
We infer that its firewall drops one on a flow that has seen no SHUTDOWN. The [earlier rule](bug-closes-that-meet-a-dead-path.md) did not apply, since the SHUTDOWN came from the address that we send to.

**Our first plan** was only to lift that condition. The capture showed that it would not do, because two addresses in different subnets are no path of ours.

**Fix.** Every repeated SHUTDOWN from a confirmed address is answered between its own two addresses. The first is not, since that would cost a packet in many sound closes. So such a close takes one more timeout of the peer's.

**Test.** `TwoNetworks.*FromWhicheverAddressItWentTo`.
