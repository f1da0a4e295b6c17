# A backend's death was not acted on while its peer was behind

Found by the outside test of the connectors in 3.1.0: connect-1.

**How it showed.** A backend read 100 messages and was killed. Its peer was over a send buffer behind for 75 s more. None of the 100 was ever listed.

**Cause.** A leg's events are consumed in order, so its `Down` waited behind messages that had no room at the peer. Meanwhile the copies left their ring as if the backend lived. Only peers that could be moved, and were no radio nodes, had such messages parked in the table.

**Fix.** Those two exceptions are gone: once a leg has ended, its messages are parked for any peer. The end can still be hidden if the table is full, or if the killed program's kernel has more to send than we take. So a leg whose messages wait has all its copies held, if it has ended or its backend's check was lost.

**Two bugs of the fix,** from its outside test. The time of the check's loss was not stored, so a switchover ended the hold, and 85 of 150 messages were lost (succession-4). The backend's entry now has the newest leg that is older than such a loss.
And succession-1: parked messages outlast their leg, and then counted for no backend's share, so closed legs could fill the table and stop the pool. They may now take half of its budget.

**Not chosen.** To hold the copies of every leg that waits would keep all the traffic of a slow peer for 72 hours.

**Test.** `BehindItsBackend.*`, and `slow_peer_hides_a_death.py`.

**Cost.** While the end is hidden, the export lacks those copies, though they are kept. Copies that had moved to files before the hold began are not held by it.
