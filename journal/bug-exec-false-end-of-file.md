# A program that had lost its place was shown a clean end of a stream that it had not had whole

Found by a tester. Status: mended.

**How it showed.** A peer sent 100 messages and shut down. A twin that was replaced after 36 of them then read an end of file, and took the transfer for complete. So did a program that went on reading after SIGTERM.

**Cause.** The end was in the socket already, behind the messages. Those were withheld for the successor, and the end was not. Only associations that had not ended were reset.

**Fix.** Once a message has been kept from the program, its socket ends in `ECONNRESET`. The notifications of a graceful end are withheld like messages, and a one-to-many socket gets `SCTP_COMM_LOST` for them.

**Tests.** `tests/exec_pair/test_ends.py`.

**Cost.** A one-to-many socket that had all of an association's messages, and not yet its end, is told of a loss too. `POLLRDHUP` is still shown, since the kernel cannot take it back.

Attacked: it held for one-to-one, one-to-many and peeled-off sockets, with notifications and partial reads, after SIGTERM and after a twin's takeover.
