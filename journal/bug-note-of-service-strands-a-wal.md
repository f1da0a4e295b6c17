# A spare relied on its note of the side that it served

Found by the outside check of the clients' record. Status: mended.

**How it showed.** With one bit of `spare/serving.txt` flipped, a former lone primary went idle and never opened its WAL. About 10,000 SACKed messages were not spooled. And a replaced machine with a full or read-only disk exited again and again.

**Cause.** Only the note told a machine to start a gateway on its WAL, and a failure to write it was fatal.

**Fix.** Before it goes idle, a machine runs a gateway once for each pair's folder that has a WAL. That spools it, or serves if the side is still its own. A note that cannot be written is only logged. A claim still needs its note.

**Tests.** `tests/operations/test_returning_machines.py`.

**Cost.** On a read-only disk the WAL stays, so each start of the process spools it once more.
