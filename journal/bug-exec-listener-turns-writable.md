# osmo-stp spun on `accept` at the end of a restart

Seen in the newcomer's trial, and by the outside test of the connectors.

**How it showed.** osmo-stp logged "failed to accept" hundreds of times at each planned stop.

**Cause.** The last commit drained every socket of its writes, and so a listening one of its plug. That then polled writable, and osmo-stp calls `accept` for any event.

**Fix.** A listening socket, which has no writes, is not drained.

**Cost.** None.

**Test.** `test_a_listening_socket_does_not_turn_writable_at_a_restart`.
