# An association whose handshake met one fault stalls for up to 11 s at the next

Review: new, found by `make promises`; akin to B73. Status: open.

**How it shows.** Without adoption, with faults less than a second apart (`cuts-twins`), young associations of `tuned` and `carrier` peers stall for 3 to 11 s. Others are aborted, probably because they [have not confirmed the survivor](bug-unconfirmed-survivor.md).

**Cause.** Each of the 36 associations that waited over 2.5 s, in three runs, had sent three to nine INITs, and mostly waited two to three times as long as it was old. That fits usrsctp taking the whole handshake for a round trip:
at a timeout it resends only what is older than three times that, whatever RTO.Max says. In the longest stall that we read, the peer sent no DATA for 9.5 s, though it had our SACKs and the answers to its heartbeats.

In one run the peer resent five of its last seven chunks, and never the other two, while it was closing. They had been sent to a machine that was cut off, and were never acknowledged.
That part [is mended](bug-peer-never-resends.md).

**What is left to try.** Adoption, with which the dialled address answers within a moment. Nothing else was tried: the estimate is the peer's.

**Test.** `test_promises_are_kept[cuts-twins-1]`, which is not run, since it takes minutes.

It has also shown with adoption: in `at-once-always`, an association that had needed four INITs while both machines were down stalled for 6.5 s at the next power cut.
