# `hitless exec` discarded the messages of an association that had ended

Review: B43. Found by an outside review. Status: mended.

**How it showed.** A peer sent 20 messages and closed while its client was being restarted. The successor connected, and read none.

**Cause.** A `connect` could not claim an association that was down, and `--claim-within` then discarded its messages.

**Fix.** It can, if messages wait, and the opening exchange is replayed before them. `--claim-within` aborts an association but keeps its messages: all that are inherited, and 32 MiB of others.

**Tests.** `test_a_successor_that_connects_reads_what_came_before_the_peer_closed`, `test_an_association_that_has_ended_is_replayed_before_its_last_messages`.

**Cost.** Such a `connect` gets an association that takes no writes, and must be repeated. Messages for a socket that no program ever opens stay in the gateway.

Attacked: by reading, and with the associations that a wrapper leaves, accepted or not. It held.
