# A Disconnect-Peer or an ASP Inactive overtook earlier messages of its stream

Found by the outside test of the proxy (proxy-14). Status: mended.

**How it showed.** At a move, the new backend read the disconnect first, and then five requests that had come before it.

**Cause.** A request without an answer was part of the replay, which comes ahead of all that is given again. `hitless exec` did the same.

**Fix.** The transcript keeps such a request's TSN. The replay leaves it out, and it is given in its place among the owed messages.

**Tests.** `Successions.OpenRequestDoesNotOvertakeTheDataBeforeIt`, `test_an_open_disconnect_does_not_overtake_the_requests_that_are_given_again`.

**Cost.** Ten bytes in the checkpoint for each open request. One that version 3.0.0 has stored has no TSN, and still comes first.
