# Stream sequence numbers for a successor

**The problem.** The gateway passes no stream sequence number on, so the sidecar counted them, and each successor began at zero.

| option | verdict |
| --- | --- |
| The gateway passes each number. | It is exact, also beside messages that are fed back or skipped. But it changes each delivery in the WAL, the link, the spool and their checksums, for a field that few programs read. Not built. |
| Keep the counts in the association's checkpoint. | Nearly every commit would write the whole opening exchange again. Not built. |
| Keep them in the table, 16 streams to an entry. | Chosen. A commit that consumes an association's messages puts about 20 to 50 bytes. If the table is full, the commit goes without them. |

**Cost.** osmo-stp with 2,000 links at 30,000 messages a second, in four alternating runs. The sidecar's CPU for each message was 19.0, 17.8, 21.2 and 23.7 µs without the entries, and 18.4, 18.1, 23.0 and 24.7 µs with them.
The machine's load was near 60 on 32 cores, and both versions fell behind in the last two runs, at 15,000 to 18,000 a second. The gateway's cost was not measured.

**Tests.** `tests/exec_pair/test_sequence_numbers.py`.
