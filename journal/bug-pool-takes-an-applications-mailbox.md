# A pool discarded the messages of an application of its name

Found by the outside test of the operator's tools: operator-1.

**How it showed.** A reload replaced an application by a pool of the same name. 100 of 100 acknowledged messages were neither delivered nor listed.

**Cause.** The pool consumed whatever came on an association that it did not know, and read the application's table as its own.

**Fix.** `Strays` lists every message but a backend's to a check or to an unwanted leg. A table entry counts only if its key is also in its value. A reload refuses such a pool while the application has messages or associations.

Our first refusal also met the second machine's reload of any new pool, since the first machine's pool had opened its checks by then. It now knows a pool's mailbox by its checkpoint (`test_a_pool_that_one_machine_has_begun_is_added_on_the_other`).

**Test.** `Straying.WhatAnApplicationHasLeftInTheMailboxIsListed`, and `test_a_reload_refuses_a_pool_that_would_take_an_applications_associations`.

**Cost.** None.
