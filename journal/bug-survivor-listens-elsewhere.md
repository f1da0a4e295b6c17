# The pair counted on a survivor that would not listen where the peers send

Review: new. Found by a tester. Status: mended.

**How it showed.** With adoption, the pair said "protected" and "exposed 0", and `drain` promised 1.2 s, in two cases.
The standby had another `ports.sctp_udp`, and a power cut then stalled peers with RFC 9260's timers for 8 s.
Or its file had lost one of several addresses that the associations named, and the second restart stalled them for over 30 s.

**Cause.** The machines did not compare the port. A missing address was a flaw only if an association had none of that machine's. The census took adoption for granted.

**Fix.** Each node tells its mate its port, and which of the associations' addresses it lacks. Different ports are the flaw `udp-port`, if either machine adopts.
An address that only one machine lacks is `standby-address` or `primary-address`. Neither keeps a broken primary from giving way. The census does not count on the steering of such a survivor.
`drain` refuses if the file has already been edited in either way.

**Test.** `test_adoption_is_not_counted_on_while_the_udp_ports_differ`, `test_address_that_associations_name_is_missed_for_as_long_as_one_machine_has_it`.

**Cost.** Three more fields in a heartbeat. With adoption, a change of port needs `drain --force`, even if no peer uses UDP. An earlier version tells neither, so beside it neither flaw is found.

**An edit after `drain`** still stalled the peers, since the restarted machine took its address back. With adoption the primary now keeps the addresses of a mate that has another port, or lacks one that associations name, unless it needs that mate for a fault of its own: `test_peers_are_still_heard_if_the_port_is_edited_after_the_drain`.
That mate's way to the peers is untested meanwhile. To stop the primary too takes `--force`, and does stall them. The runbook says how to move the peers off an address first.

Attacked: beside c223497, an address that both machines had given up counted against the new one, and stopped the upgrade at `drain`. That is mended: `Flaws.AddressIsNotMissed*`.
