# `hitless exec`: a bad buffer killed the program, and `poll` showed no error

**Found by** the comparison with Linux. The manual listed both as differences.

**Cause.** The library copies a small write into shared memory by itself, so it raised `SIGSEGV` where Linux gives `EFAULT`. And a Unix socket cannot be given an error without ending it.

**Fix.** The library has the kernel try each page of a small write, and sends one that fails by way of the socket. `poll` and `ppoll` add `POLLERR` for a socket that has only its error left.
Linux sets it before the messages have been read, but a program that closes at once would then have those set aside.

We first went by the number of records. The outside test saw `POLLERR` ahead of the last message on 10 of 18,000 associations, so the library now looks at the next record.

**Cost.** One system call for each small send, which returns at once.

**Tests.** `test_a_send_from_memory_that_cannot_be_read*` and `test_poll_reports_*`.
