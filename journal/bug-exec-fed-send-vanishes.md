# A send that was fed back vanished under `hitless exec`

Found by the outside test of the operator's tools (operator-5).

**How it showed.** Twenty unsent messages were fed back, and the peer aborted before it had them. They were neither set aside again nor logged.

**Cause.** An old gateway fed a send back as a `SendFailed`, for the sidecar to send. The gateway now sends it itself, so that notice means a real failure. The sidecar still sent it again, on the association whose `Down` came next.

**Fix.** It is always set aside. The path that sent it again is gone.

**Cost.** None.

**Test.** `test_an_unsent_message_that_is_fed_back_and_fails_again_is_set_aside_again`.
