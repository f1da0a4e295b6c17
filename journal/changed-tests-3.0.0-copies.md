# Tests that changed with the ring of copies and the one list

| test | what it demanded | what it demands now, and why that is as strict |
| --- | --- | --- |
| `exec_pair/aside.py`, `promises/run.py` | They took `mailbox export` for the set-aside messages. | They give `--set-aside`, which prints the same lines. Copies in doubt would otherwise excuse more. |
| `exec_pair/aside.py`, `soak_queue.py`, `test_archive.py`, `operations/commands.py`, `test_retained_on_spares.py` | Every line of an export is a message. | Every line but the first. An export that is not whole must say so there. |
| `host/archive_test.cc`, two cases | They counted the folder's files. | One counts the markers too, and the other names the draft that must go. |
