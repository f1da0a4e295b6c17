# `hitless init` chose plain multihoming without a word

Review: B67. Found by an outside review. Status: mended.

**How it showed.** A pair that was set up with the defaults said "protected", and at a crash a peer with factory timers waited 63 s.

**Cause.** Plain multihoming was the default, and only a later row of `hitless status` told of the exposure.

**Fix.** `init` chooses adoption whenever it has an interface to adopt on. If it is told `--steering plain`, or has no interface, it warns of the 63 s. The first line of `status` counts the exposed associations.

**Tests.** `test_init_chooses_adoption_or_else_warns_of_the_stall`, and `test_either_machine_tells_which_associations_are_exposed_and_the_remedy`.

**Cost.** Where addresses cannot move, the operator must now say so.

**What is the peer's.** Without a moving address nothing legal shortens the 63 s. By RFC 9260, 6.4 new DATA goes to the primary address until that is inactive, and by 8.2 only Path.Max.Retrans + 1 of the peer's own timeouts make it so.
No chunk but ASCONF names another primary, short of a restart. An ICMP error could, but it would be forged, and usrsctp reads none.

Attacked: both tests fail on the code before the fix.
