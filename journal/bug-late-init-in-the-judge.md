# The judge took a late INIT for a restart

Review: B81. Found by an outside review. Status: mended.

**How it showed.** `card-failure` failed now and then with "INITs on a live association", just as the dead machine returned.

**Cause.** The judge was wrong. A peer dials the dead address, gives that up, and opens the association by the other one. Its host meanwhile keeps
the first dial's INITs, waiting for an answer to ARP, and sends them when the machine is back. In the two captures that were read, the INIT had the tag of
the abandoned dial, came in one burst with that dial's ABORT, and the association went on.

**Fix.** Such an INIT is late, like a packet with an old tag, if all of this holds: it is a peer's; that peer had sent nothing to that address since
before the association opened; a fault other than the arbiter's was in force in that pause, before the opening; and it comes in the first 0.1 s after that pause. Any other INIT counts as before. A real
restart still shows twice, as a change of tag and in the peer's record.

**Test.** `test_an_init_that_waited_in_the_peers_host_for_a_dead_address_is_older_than_the_association`, which also takes each condition away in turn.
`test_an_init` is unchanged. Two kept runs that had failed with five such INITs each now pass.

**Not done.** Knowing the INIT by its tag would be simpler, but the capture never sees a dial whose first INIT was held back too.

Attacked: the rule also took a fault that began after the opening, or the arbiter's, though neither can have held an INIT back. Both count again, and the test has a case for each.
