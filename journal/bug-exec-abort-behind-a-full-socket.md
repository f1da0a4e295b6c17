# A program could not abort the peer that had filled its socket

Review: none. Who found it was not recorded. Status: mended.

**How it showed.** A peer that did not read filled a one-to-many socket. A send with `SCTP_ABORT` for that peer then blocked or gave `EAGAIN`, so nothing went to any other peer for as long as the first one lived.

**Cause.** An ending travelled as a write, and the sidecar reads no writes from a full socket.

**Fix.** It is a request now, as `shutdown` is, and takes effect behind what has been written.

**Test.** `test_a_program_can_abort_the_peer_that_has_filled_its_one_to_many_socket`. **Cost.** Such a send needs a free descriptor.
