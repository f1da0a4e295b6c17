# Tests that changed with the ring of copies and the one list

| test | what it demanded | what it demands now, and why that is as strict |
| --- | --- | --- |
| `exec_pair/aside.py`, `promises/run.py` | They took `mailbox export` for the set-aside messages. | They give `--set-aside`, which prints the same lines. Copies in doubt would otherwise excuse more. |
| `exec_pair/aside.py`, `soak_queue.py`, `test_archive.py`, `operations/commands.py`, `test_retained_on_spares.py` | Every line of an export is a message. | Every line but the first. An export that is not whole must say so there. |
| `host/archive_test.cc`, two cases | They counted the folder's files. | One counts the markers too, and the other names the draft that must go. |
| `exec_sidecar/expiry_test.cc` | Counts of writes and the size of the heap decide which copies stay. Two cases were known losses. | Deleted with that guessing. `ring_test.cc` demands the stated time and bytes. Without a contract no copy now leaves before the disks are short, and the export counts each that does. |
| `exec_pair/test_retained.py`, `test_archive.py`: `--retain-for` alone | Copies go after that time. | The same, with `--retain-bytes 0`. |
| `test_retained.py`, `test_no_copy_expires_while_an_answer_is_owed` | The copies stay while a read has no write. | They stay whatever the program writes, and are in doubt after its end. |
| `test_retained.py`, `…whose_read_a_late_answer_follows…` | The request is among the retained reads. | It is in the plain export. |
| `test_retained.py`, `…open_diameter_request_outlasts…` | The request is set aside. That held only because its copy stayed for over the 30 s after which it is not given again. | The copy goes within seconds, and the successor answers the request. |
| `test_archive.py`, `…whose_queue_fills_the_disks…` | Copies of what looks like a queue stop the feeding, none goes, and the program is fed again later. | The same of the copies within `--retain-for`. |
