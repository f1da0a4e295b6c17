# `hitless exec`: one message killed every successor

**Found by** the outside test of `hitless exec`. Twelve programs in a row ended over a Diameter request that caused `exit(1)` or a crash 20 ms later, or over a header that was read by itself.

**Cause.** A death counted only against whole reads that it undid. Open requests and begun messages are read again too.

**Fix.** Each failing end counts against all that a successor would read again, and a begun message is taken as read. At the third end a suspect that was the only uncommitted read is convicted. Otherwise all suspects that are open are, since nothing tells them apart.
A request that is open at a fourth end is convicted in any case, or later reads could take the blame for ever.

**Cost.** A relay that crashes late has its innocent open requests set aside with the deadly one.

**Tests.** `test_a_request_that_ends_three_programs_is_set_aside` and `test_a_header_that_kills_is_set_aside`.
