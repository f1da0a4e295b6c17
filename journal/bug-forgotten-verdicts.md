# A broken port was forgotten, and the pair said "protected"

Review: B61. Found by an outside review. Status: mended.

**How it showed.** The pair said "protected" behind a broken port: after a restart or a rejoin, amid churn (27 of 400 `churn` seeds), for seconds while random loss missed the probes (W10),
for good if the loss was under a quarter (W11), and when the missed peer was beyond the first 1,024 (W14) or dozens of others were down (W15). A primary's loss went unseen while the standby was held down (W17).

| cause | fix |
| --- | --- |
| A new standby was sound once any small probe was answered. | It has a flaw until every peer has answered a full-size probe or failed both nodes, for at most 1 s. |
| A peer that had lost its association failed both nodes, which undid a verdict. | Only an answer ends a verdict, or 10 s of shared silence. |
| Each new association replaced the peer's addresses with those that it had tested. | Addresses are remembered for 10 s, and probed as soon as an association has tested them. |
| Without an association nothing was probed. | Such a peer gets stateless probes for 10 s. They count against a node only if its mate says that it is answered, for the mate may never have known that peer. A doubt about size that they cannot settle is reported after 1 s. |
| That doubt lapsed while the standby was held down, and an address that only the probes had tested was not compared. | The doubt lasts until a full-size answer. Any address that has answered is compared, on the mate's word. |
| Those probes were small. | They are padded to full size (RFC 4820). Their answers end only a doubt that they have raised themselves. |
| A new association that had tested only the machine's other address replaced the convicted way with a clean one (`churn` 2541). | The new way inherits the verdict. |
| A cut just before the COOKIE ACK left the peer in its handshake, where it ignores both machines' heartbeats (`churn` 8002788). | A silent peer whose association has carried nothing, and that has answered on none, gets stateless probes too. |
| Those probes, from port 9, passed a filter that closed the standby's service port. So a new, idle association looked stuck, and the pair protected. | The mate says whether the peer has answered a heartbeat on that association. If so it is not stuck, and only heartbeats count. |
| A restarted standby sent them before its mate could say so, and passed for sound for up to 0.8 s. Found by a tester. | They wait for the mate's word, for at most 0.2 s. |
| A path that was narrow for both looked silent to each in turn, which raised a doubt. | The mate's last word on size stands through a silence. |
| Among 1,000 peers a disputed one was probed once a second, and seldom listed, so its verdict took 10 s. | It is probed out of turn, and every other list begins with one such. With 500 down, nine verdicts took 0.8 to 2.5 s. |
| One peer meant one probe a second (W10). | Each node sends ten more, spread over the peers. |
| Each trial of loss began from nothing (W11, W17). | `LossTally` keeps a score. Its verdict is reported, and has a held-down standby lent its address, but moves no role. |
| The table of peers was cut off (W14). | It is walked 1,024 at a step. |
| The Bloom filter gave false matches (W15). | Heartbeats also carry an exact list, of 64 entries at a time. |

**Test.** `sim.keeps_its_*`, `sim.compares_a_way*`, `RouteHealth.*`, `StandbyWithBrokenPort.*`, `Covering.*`, `Comparison.*`, `ManyPeers.*`, `StandbyWhosePeerHasLeft.*`, `StandbyWithTwoAddresses.*`, `ThousandPeers.*`,
`StandbyWhoseServicePortIsFiltered.*`, `FilterThatBothShare.*`, and with usrsctp `test_a_filter_on_the_standbys_service_port*`.

| in the simulator, 300 seeds each | before | after |
| --- | --- | --- |
| a port loses 50%: reported within 2 s | 276 | 299 |
| 20%: within 10 s | 53 | 300 |
| 10%: within 30 s | 3 | 300 |
| both lose 0, 2 or 8% each way, for 5 hours: alarms | 0 | 0 |
| both lose 20% each way: alarms in the two logs, and needless switchovers | 56 and 4 | 8 and 1 |

**Cost.** Ten more full-size probes a second from each node. A peer that has left gets a full-size SHUTDOWN ACK from port 9 each second, for 10 s. "Protected" stays away for up to 10 s after a missed peer has left or died.
A heartbeat is up to 334 bytes longer. With *n* times 1,024 peers every verdict takes *n* times as long. A mate of an older version gives neither the list nor its word for a peer that has left, and does not report light loss. Nor does it vouch for a handshake.
A stuck handshake is probed a round later, or after 0.2 s if the mate says nothing of it. A mate that vouches later than that lets a filter pass for up to 1.6 s.

**Failed attempt.** The extra probes first raised the needless switchovers under shared loss from 4 to 10: an answer between two rounds did not reset their count. It does now, and a mate that has lately lost probes too must show 56 answers before loss is blamed on one machine.

**Still open.**
- While no association is established, a port that drops only the large packets that come *in* is not found: `StandbyWhosePeerHasLeft.KnownBug*`. No probe can show it. Without an association a peer that does not listen sends only ABORT and SHUTDOWN COMPLETE (RFC 9260, 8.4),
  so the sound port and the broken one get the same packets. No call can suffer meanwhile, and it is reported within 0.8 s of the next one's opening.
- Nor is a filter on the service port found then: `*KnownBugIsReportedWhileNoAssociationIsEstablished`. A probe between an association's own ports was not tried, since it could meet the peer's next handshake and [show it a new tag](bug-probe-shows-a-new-tag.md).
- If such a filter hides the only peer from both machines, and its association has carried nothing, a restarted standby is answered from port 9 and the primary is blamed: `FilterThatBothShare.KnownBug*`. The quick probes of `ReachabilityProbe` do not heed the mate's word.
- If a path begins to drop large packets on their way to both machines, and its last association ends when only one has noticed, that one is doubted for up to 10 s: `*KnownBugIsNotDoubtedForAPath*`. The other can no longer get a large answer to lose.
- An address behind a router that has never answered a machine is not known to be one that should work, for each machine may be meant to have one network: `PeerWithTwoAddresses.KnownBug*`.
- Loss takes time to measure, and under about 5% is not reported: `Covering.KnownBugLossOfOneProbeInThirtyIsReported`.

Attacked: 30,000 new seeds of `ports` passed. Three of 30,000 of `churn` failed, each with a peer stuck in its handshake, which is mended. usrsctp and Linux answered each padded probe with SHUTDOWN COMPLETE alone, over UDP and IP, IPv4 and IPv6, and kept their associations. A path that is narrow for both machines had one blamed for a second at a time, which is mended: `*IsNotBlamedForAPathThatIsNarrowForBoth`. The probes for a stuck handshake hid a filter on the service port from an idle association, which is mended for one that has answered. An idle peer that is down raised no alarm.

Attacked: a real standby behind a filter on the service port was restarted five times, and never passed for sound. A sound one was protected within 0.6 s, also with a stuck handshake or a primary of c223497.

**How it ended.** The probing was [replaced](one-verdict.md). Four of the open cases are mended. The two that need an association are limits, and the status shows them as untested.
