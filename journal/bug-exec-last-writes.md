# `hitless exec` dropped writes that `send` had accepted

Review: B41. Found by an outside review. Status: mended.

**How it showed.** With a peer that did not read, `send` succeeded 4,481 times before the program ended. The peer got 4,208 and then the successor's message. Writes also died with the program's machine.

**Cause.** Up to 470 KiB of each association waited in the sidecar and its socket, and were written off 3 s after the program's end.

**Fix.** `send` waits for a receipt in shared memory until the pair has accepted the write. If the gateway has no room the write is refused, and the socket is plugged, so nothing waits in the sidecar.
Before a handover the library's reserve (`OpenReserve`) lets a waiting send through. Sends fail once the last writes have been taken. With `--write-behind` the last commit uses that reserve,
and an association for which it is too small is aborted.

**Tests.** `tests/exec_pair/test_writes.py`, and `test_under_load.py`.

**Cost.** osmo-stp relays 1,600 to 2,300 messages a second, against 41,000 to 70,000 with `--write-behind` (`measure_stp.py`, windows of 64 to 4,096, five cores, one run each).
Three later runs, on a host whose other cores were busy, gave 170 to 880, against 8,000 to 52,000 in one with `--write-behind`.
A send that must not block waits through a takeover. `hitless-drill --exec` gives `--write-behind`, since one thread could not keep its rates.

**What failed.** The reserve was first opened at SIGTERM. A program with a backlog used it all up, and the next restart lost an answer: the test under load found that in one run of five. It now opens only once the backlog is withheld.

Attacked: with 24 threads on a full one-to-many socket, under signals, through takeovers, a pause and a switchover; and with the death of both gateways, a deposition, an abort, `SO_SNDTIMEO` and SIGTERM while `send` waited.
It broke once: `SCTP_SENDALL` waited for a slow peer on a socket that must not block, and no signal ended that. It is now refused unless all have room (`test_a_full_one_to_many_socket_...`).

**How it ended.** [Output commit](exec-output-commit.md) has replaced the receipts and `--write-behind`. A send returns at once if it has credit, and nothing outside the program can learn of it until it is safe.
