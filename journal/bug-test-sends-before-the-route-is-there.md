# A test of the kernel's part could send to an IPv6 address that had no route yet

Review: new. Found by a run of the tests on an overloaded machine. Status: mended.

**How it showed.** `VethChecksums.AreFilledInThoughThousandsWaitInAnotherQueue/Ipv6` received none of its packets, once.

**Cause,** inferred and not reproduced. The fixture waited for the address, but Linux adds an IPv6 address's local route later, from a work queue.

**Fix.** `Site::StartServing` waits for that route too. No check has changed, and there is no test of the fix.

**Cost.** None.
