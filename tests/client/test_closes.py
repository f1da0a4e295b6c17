"""How a peer's graceful close is reported."""

import struct

import hitless
import pytest
from bare_peer import ABORT, SHUTDOWN, SHUTDOWN_COMPLETE, BarePeer


@pytest.mark.parametrize(
    "last_chunk, has_forgotten", [(SHUTDOWN_COMPLETE, False), (SHUTDOWN_COMPLETE, True), (ABORT, True)]
)
def test_a_close_is_unconfirmed_if_the_peer_had_forgotten_the_association(near, attach, last_chunk, has_forgotten):
    application = attach(near.socket)
    application.next(hitless.Resumed)
    with BarePeer(near) as peer:
        peer.exchange(SHUTDOWN, 0, struct.pack("!I", (peer.gateways_first_tsn - 1) % 2**32))
        peer.send_chunk(peer.own_tag if has_forgotten else peer.gateways_tag, last_chunk, flags=has_forgotten)
        down = application.next(hitless.Down)
    assert (down.reason, down.unconfirmed) == (hitless.CloseReason.SHUTDOWN, has_forgotten)
