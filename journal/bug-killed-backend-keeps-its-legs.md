# A killed backend kept its peers for as long as its kernel kept their legs

Found by the outside test of the proxy's fixes, as the rest of pools-7.

**How it showed.** A backend was cut off for 8 s, and its program was killed meanwhile. Half of the next 45 s of traffic went to the dead program, and was listed, though the other backend was healthy.

**Cause.** Linux keeps a closed association until its sends are acknowledged, and retransmits them only when its backed-off timer fires. Until then it acknowledges and discards what comes. We gave a backend's legs up only if it fell silent.

**Fix.** A backend is also given up if it has no check, has refused for `dead_after_ms`, and has said nothing on any leg for as long. A quiet program that has only stopped listening looks the same, so this holds only while another backend takes peers.

**Test.** `KilledBackend.*`. `dead_program_still_acknowledges.py` gains little, since it sets `dead_after_ms` to 10 s: 19 s of its traffic are listed, of which the cut takes 8.

**Still open.** If a new program listens there before the cut ends, nothing is refused. The evidence is then that of a server which closes idle associations and only reads: a check that ends, a handshake that succeeds, and a silent leg. A BEAT could tell them apart for M3UA, but a slow STP leaves that unanswered too. Test: `KilledBackend.KnownBug*`.
