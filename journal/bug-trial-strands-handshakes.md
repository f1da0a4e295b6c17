# A trial stranded handshakes behind a stateful firewall

**Found by** the outside test of networks and the verdict (reports-4). Both hosts dropped what connection tracking calls invalid. Of 300 associations that opened around the first trial, 3 to 10 never came up, and 50 to 57 with a floating address. Established ones lost packets in each trial.

**Cause.** A trial moves live traffic to a machine whose connection tracking has not seen it. An INIT that reached the borrower was relayed and answered, and the lender's firewall then dropped every COOKIE ECHO.

**Fix.** The gateway's table has a `notrack` rule for SCTP to the service addresses, at priority -199, just *after* connection tracking. There it changes only packets that have no connection, which are the invalid ones. The firewall then judges them by address and port.

| option | why not |
| --- | --- |
| `notrack` before tracking | Every packet would be untracked. A firewall that admits the answers to our dials as `established`, or a port as `new`, would drop all traffic after an upgrade. |
| `ct state invalid notrack` | It does the same, but a test of the state turns tracking on for the whole host. |
| The borrower drops INITs | Each handshake in a trial would wait RTO.Initial, on sites without a firewall too, and DATA would still be lost. |

**A firewall that admits a port only as `new` or `established`** drops untracked packets too, and nothing in nftables can give a packet a connection. So before each INIT ACK over IP, the gateway sends its own host a stand-in for the INIT, through the loopback interface.
Behind such a firewall and with a floating address, 260 of 300 associations came up before, and now 300 do, in three runs (`RulesTest.FirewallThatAdmitsOnlyNew*`). It costs one system call for each handshake.
To do it only around a loan would need a signal from the core, and would miss an INIT that the standby has relayed just before its address moves.

**What is left** behind that firewall: the borrower drops some packets in a trial, which the peers repeat. And a survivor drops the COOKIE ECHO of a handshake that its predecessor had answered, so that peer must dial again.

**Cost.** One more chain on the way in, with a comparison for each service address.

**Tests.** `RulesTest.StatefulFirewallJudgesAPacketOfAnUnseenAssociationByItsPort`. The find's script brings up 300 of 300 within 0.3 s, in three runs of each variant.
