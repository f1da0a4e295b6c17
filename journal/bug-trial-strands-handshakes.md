# A trial stranded handshakes behind a stateful firewall

**Found by** the outside test of networks and the verdict (reports-4). Both hosts dropped what connection tracking calls invalid. Of 300 associations that opened around the first trial, 3 to 10 never came up, and 50 to 57 with a floating address. Established ones lost packets in each trial.

**Cause.** A trial moves live traffic to a machine whose connection tracking has not seen it. An INIT that reached the borrower was relayed and answered, and the lender's firewall then dropped every COOKIE ECHO.

**Fix.** The gateway's table has a `notrack` rule for SCTP to the service addresses, at priority -199, just *after* connection tracking. There it changes only packets that have no connection, which are the invalid ones. The firewall then judges them by address and port.

| option | why not |
| --- | --- |
| `notrack` before tracking | Every packet would be untracked. A firewall that admits the answers to our dials as `established`, or a port as `new`, would drop all traffic after an upgrade. |
| `ct state invalid notrack` | It does the same, but a test of the state turns tracking on for the whole host. |
| The borrower drops INITs | Each handshake in a trial would wait RTO.Initial, on sites without a firewall too, and DATA would still be lost. |

**What is left.** A firewall that admits a port only as `new` or `established` drops untracked packets too. Nothing in nftables can give a packet a connection. The lender could send a relayed INIT through its own loopback, which was not tried. `RulesTest.KnownBugFirewallThatAdmitsOnlyNew*` shows it.

**Cost.** One more chain on the way in, with a comparison for each service address.

**Tests.** `RulesTest.StatefulFirewallJudgesAPacketOfAnUnseenAssociationByItsPort`. The find's script brings up 300 of 300 within 0.3 s, in three runs of each variant.
