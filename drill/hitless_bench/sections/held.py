"""A takeover with gigabytes held: the queues are filled, the primary is wiped, and it rejoins before they drain."""

import math
from typing import NamedTuple

from ..trial import Trial

GIGABYTES = (0, 1, 2, 4)

_WINDOW = 8 * 2**20  # So that chance does not close a window before the total is reached.
_DIRECT_PER_S = 80e6  # Bytes, and few enough for peers that have four cores.
_THROUGH_WIRE_PER_S = 15e6  # The wire that withholds is one thread, and behind a hole every packet is SACKed.


class _Kind(NamedTuple):
    blocked_by: str
    filled: str
    size: int
    bytes_per_s: float
    peers: dict = {}
    one_each: bool = False  # An association's second message waits in its peer.

    def messages(self, gigabytes):
        """How many to offer, to associations drawn at random, so that so much is held."""
        held = gigabytes * 2**30 / self.size
        if not self.one_each:
            return held
        return -self.peers["associations"] * math.log(1 - held / self.peers["associations"])


KINDS = {
    "unread": _Kind("stop-reading", "inbound_per_s", 8000, _DIRECT_PER_S),
    # With one stream, all that follows the missing chunk must wait for it. usrsctp stops at 512 chunks an association.
    "out-of-order": _Kind("withhold", "inbound_per_s", 8000, _THROUGH_WIRE_PER_S, {"streams": 1, "associations": 8000}),
    # An association has one hole, and so one message that is not whole. It takes many, and large ones.
    "half-reassembled": _Kind(
        "withhold", "inbound_per_s", 2**20, _THROUGH_WIRE_PER_S, {"streams": 1, "associations": 16000}, one_each=True
    ),
    "unacknowledged": _Kind("peers-stop-reading", "outbound_per_s", 8000, _DIRECT_PER_S, {"receive_window": 16384}),
}


def measure(session, run):
    trials = [_trial(name, gigabytes, session.pinned(2)) for gigabytes in reversed(GIGABYTES) for name in KINDS]
    session.measure_all(trials, run, cores_each=8)


def _trial(name, gigabytes, pinned):
    kind = KINDS[name]
    fill_s = math.ceil(kind.messages(gigabytes) * kind.size / kind.bytes_per_s)
    death_s = 1 + fill_s + 1.5
    free_s = death_s + 3 + gigabytes
    per_s = kind.messages(gigabytes) / fill_s if gigabytes else 0
    traffic = {"inbound_per_s": 0, "outbound_per_s": 0, "sizes": [[kind.size, 1]], "skew": 0, kind.filled: per_s}
    traffic["bursts"] = [[0, 1, 0], [1 + fill_s, free_s, 0]]
    document = {
        "duration_s": free_s,
        "peers": {"profile": "quick", "receive_window": _WINDOW} | kind.peers,
        "traffic": traffic,
        "network": {"adoption": True},
        "fault": [
            {"at_s": 0.5, "do": kind.blocked_by, "for_s": free_s - 0.5},
            {"at_s": death_s, "when": "redundant", "do": "wipe", "target": "primary", "for_s": 1},
        ],
        "expect": {"max_stall_ms": 120_000, "takeover_ms": 150, "takeovers": 1},
    }
    options = (*pinned, "--set", f"group.default.send_buffer={_WINDOW}")
    return Trial("held", f"{name}-{gigabytes}", "pair", document, options, timeout_s=180, weighs_held=True)
