# `hitless exec` set aside messages that were done

**Found by** the outside tests of the clients, and by a test of ours. To feed them all back repeats work.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| osmo-stp could not route 10 of 1,000 messages, and a planned restart set 840 aside. | Writes were only counted, and it writes from a queue. | An M3UA read is answered once a write has carried its protocol data. | `test_an_stp_has_only_what_it_could_not_route*` |
| A collector under `--one-way` died behind a backlog, and had 771 set aside. | It never rested, and its unread messages were marked beforehand. | A last commit takes the mark off the unread ones. Those that it had stored are still set aside. | `test_collector.py` |

**Cost.** Two hashes and a look-up for each M3UA message.

**An attempt that failed.** We also finished all of a dead collector's reads but the last. An outside test then had one that stores in batches of 100, and up to 90 of its reads were only retained. That is undone.

## What stays open, and why

Each pair of programs makes the same calls, so a rule that mends one breaks the other. Only knowledge of the protocol tells them apart.

| one program | the other | we choose |
| --- | --- | --- |
| It holds a request, reads a second, and answers the second. | It answers the first, and holds the second. | At its start both are set aside. Once it has shown that it answers in turn, the second is only retained. |
| It writes the first part of a signaling answer, and then hangs. | It writes the whole answer, and then hangs in its store. | A restart keeps the association, and sets the request aside. |
| It writes a long answer in an unknown protocol. | It writes traffic of its own without end. | A restart shuts the association down. |

An earlier attempt set aside every read since one was put by. That names the held request in each case, but a server that has ignored one message then has 16,384 done ones set aside at each restart. We did not take it.

## Open: behind large answers

The outside test of the clients had an echo of messages of 700 kB, and three of four deaths each set one aside. `Outflow::MakeRoom` commits without a rest once an association has 256 KiB of uncommitted writes, and that puts the last reads in doubt.
No fix was tried. A larger bound only moves this, since one commit has a largest size. The test is `test_a_death_sets_nothing_aside_behind_large_answers`.
