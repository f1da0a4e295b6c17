# Another Diameter identity went unnoticed, and the Origin-State-Id told the wrong thing

Found by the outside test of the proxy (proxy-16) and the review of the design (A9, B5). Status: mended.

**How it showed.** A peer stayed with a backend of another Origin-Host. A spare's lower state told it nothing, though its sessions were gone. With `keep`, application answers showed the new state.

**Cause.** Only NGAP and S1AP were compared. The state was passed on as it was, or changed in watchdogs alone.

**Fix.** Origin-Host and Origin-Realm are compared, whatever their case. The state that the peer sees rises by at least one, or stays with `keep` and for a relay. It is put in every message that has the program's own host and state.

**Tests.** `DiameterStanding.*`, `test_a_diameter_successors_messages_keep_the_state_that_the_link_was_opened_with`.

**Cost.** While the two states differ, each message is searched for two AVPs. Twins or backends with different Origin-Hosts now lose their peers' associations, unless they have `keep`.
