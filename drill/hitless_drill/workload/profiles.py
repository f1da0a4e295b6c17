"""The peer profiles of workloads/README.md, as options of the reference peer."""

from typing import NamedTuple


class _Profile(NamedTuple):
    rto_initial_ms: int
    rto_min_ms: int
    rto_max_ms: int
    path_max_retrans: int
    quick_failover: str
    asconf: str
    heartbeat_ms: int
    association_max_retrans: int = 10
    sack_delay_ms: int = 200


_PROFILES = {
    "carrier": _Profile(120, 120, 120, 3, "off", "off", 1000),
    "tuned": _Profile(200, 100, 400, 2, "off", "off", 1000),
    "quick": _Profile(1000, 1000, 60000, 5, "on", "off", 30000),
    "asconf": _Profile(1000, 1000, 60000, 5, "off", "on", 30000),
    "bare": _Profile(1000, 1000, 60000, 5, "off", "off", 30000),
}


def options(profile):
    if profile == "stock":
        return []
    settings = _PROFILES[profile]._asdict().items()
    return [word for name, value in settings for word in ("--" + name.replace("_", "-"), value)]


def longest_timeout_s(profile):
    return 60 if profile == "stock" else _PROFILES[profile].rto_max_ms / 1000
