# NATs, firewalls and paths that drop large packets

A rejection speaks for the peer only on a path that is known to work. The survivor sends from the address that it has adopted, and
announces each move of an address with a heartbeat. Each path's MTU is found by probing, before the first large message if possible.

## How we knew

Seven scripts, each made from an operator's public report, failed at d15bcc54. The worst: a Linux peer behind a masquerading NAT lost its association with no
fault at all; behind firewalld a crash stalled a peer for 59 s while the pair said "protected"; behind an MTU black hole a message was still stuck after 300 s.

| change | what it mends by itself | worst wait afterwards, one run |
| --- | --- | --- |
| A rejection counts against its path | a peer behind a NAT; a stranger at a listed address | 0.01 s; 0.00 s (no fault) |
| The adopted address is usable | a peer that accepts only the dialled address; with the first, a one-to-one NAT | 0.49 s; 0.17 s (a crash) |
| A heartbeat after each move of the mate's address | a stateful firewall on the gateways | 0.20 s (a crash) |
| A restart from another UDP port waits for silence | two peers behind one NAT | 0.00 s |
| MTU probes | the black hole: the message now arrives | |

The changes were measured together. The second column comes from their unit tests, each of which needs only its own change.

## Options that lost

- **A rejection ends an association only on the path in use.** It is the safest against NATs, but an ABORT through the standby then took a round trip more, and
  `AbortStillEndsItThroughTheStandby*` demands that it does not. What is left of it: a path that has been out of use counts as unproven, since a NAT forgets it in 210 s.
- **Dropping a second UDP port's INIT.** An INIT ends nothing, and a test demands its answer. The cookie is deferred instead.
- **Refusing that INIT outright,** as Linux does. A peer that restarts behind a NAT would be locked out until its old association had timed out.
- **Carrying both peers.** The store allows one association for an address and two ports, and a mate of version 1 would refuse the second's fact.
- **A vector of UDP ports, one for each path; a second index by tag.** They took an idle association from about 3,060 bytes to 3,118, and the limit is 3,072.
  Three ports fit in padding, and one map now finds by tag with or without the peer's port.
- **Probing only after timeouts.** The first large message is then always cut too large, and its association must fail.

## Wrong guesses

- We took the stuck message for one bug, the two minutes in `SacksMayGoAstray` that each answer renewed. With that mended the association still lived:
  the SACKs for smaller chunks behind the large one clear the error count. A chunk that cannot pass has a count of its own.
- A Linux NAT that has seen our probe first gives the peer's own probe another SCTP port. Our out-of-the-blue ABORT to that would have borne the right tag. This is from reading conntrack's rules; the unit test scripts it.
- We first lowered the association's `path_mtu` itself. The self-test takes the size of its probes from that, so a standby whose port drops large packets passed,
  and the pair said "protected" (the simulator's `churn`, seed 89). The lowered MTU has a field of its own.

## Left

- A path that narrowed under a large message used to end that association. The gateway now cuts such packets into IP fragments itself, since Linux has no option for the MTU of one IPv4 packet,
  and a route with that MTU would have to be added and removed on both machines. What is left is [a limit](limits.md#a-path-that-drops-large-packets-and-ip-fragments-under-a-message-that-has-been-cut).
