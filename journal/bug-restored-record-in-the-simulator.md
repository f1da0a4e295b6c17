# The simulator believed a restored record

Review: B79. Found by an outside review. Status: mended.

**How it showed.** `spares` seed 3422079623 of c223497: "a node takes letter 1 off its disk, and no other has it".

**Cause.** The checker was wrong. B orders its WAL's removal in the turn in which it sees its standby admitted, when that standby has everything, and is paused
in the middle of that turn. The standby takes over and dies, and B wakes. No node can know of a death between an order and its effect, so the check allows that
unless the record says that the node is alone. But the arbiter had been restored meanwhile, to a revision that happened to say so. B still had the messages, and the run passes to its end.

Had B then lost power too, the messages would have gone with the two memories. That is what `wal.always` is for.

**Fix.** The check reads the record that was last written, whatever the arbiter now says.

**Not done.** Ignoring a restored record would have been looser: a primary that really is alone could then remove its WAL unseen. As it is, the check has become
stricter, because a wiped arbiter no longer turns it off.

**Test.** That seed fails at c223497, and passes with only this change. It is not in `make test`, since a seed gives another run after any change to the product.
`SimulatedArbiter.*` is: both cases fail if the rule reads the arbiter's present record.
