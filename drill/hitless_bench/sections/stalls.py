"""The worst stall when the primary loses power for good, for every kind of peer and every way of steering it."""

import itertools

from ..trial import Trial, power_off

STACKS = ("usrsctp", "linux")
PROFILES = ("carrier", "tuned", "quick", "asconf", "stock", "bare")
STEERINGS = ("plain", "adoption", "shadowing")

_LONGEST_S = 200


def case(stack, profile, steering):
    return f"{stack}-{profile}-{steering}"


def measure(session, run):
    # In this order the cells that take a minute begin first.
    cells = itertools.product(STEERINGS, reversed(PROFILES), STACKS)
    options = session.pinned(1)  # A guest cannot move away from a core that the gateway keeps busy.
    trials = [_trial(stack, profile, steering, options) for steering, profile, stack in cells]
    session.measure_all(trials, run, cores_each=5)


def _trial(stack, profile, steering, options):
    transport = "ip" if stack == "linux" else "udp"
    light = {
        "duration_s": 8,
        "peers": {"count": 2, "associations": 200, "stack": stack, "transport": transport, "profile": profile},
        "traffic": {"inbound_per_s": 2000, "outbound_per_s": 2000},
        "network": {} if steering == "plain" else {steering: True},
        "fault": [power_off(5)],
        "expect": {"max_stall_ms": _LONGEST_S * 1000, "takeovers": 1},
    }
    return Trial("stalls", case(stack, profile, steering), "pair", light, options, timeout_s=_LONGEST_S)
