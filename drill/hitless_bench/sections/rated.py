"""The rated load, and loads of its size in other shapes."""

from ..trial import Trial, power_off, workload

HOT_PER_S = (10_000, 25_000)
MANY = (50_000, 128_000)

_QUIET_PER_S = 2000
_PAIRS = ("pair", "first")


def measure_cost(session, run):
    rated = workload("rated", duration_s=6)
    del rated["expect"]["p99_ms"]  # It is what is being measured.
    for subject in session.in_turn((*_PAIRS, "single"), run):
        session.measure(Trial("cost", "direct", subject, rated, session.pinned()), run)
    for subject in session.in_turn(_PAIRS, run):
        session.measure(Trial("cost", "via-standby", subject, rated, (*session.pinned(), "--via-standby")), run)


def measure_failover(session, run):
    for case, name in (("plain", "card-failure"), ("shadowing", "shadowing")):
        once = workload(name, duration_s=6, fault=[power_off(3, for_s=2)], expect={"takeovers": 1})
        for subject in session.in_turn(_PAIRS, run):
            session.measure(Trial("failover", case, subject, once, session.pinned()), run)


def measure_hot(session, run):
    for hot_per_s in HOT_PER_S:
        per_s = hot_per_s + _QUIET_PER_S
        traffic = {"inbound_per_s": per_s, "outbound_per_s": per_s, "skew": 0, "hot_share": hot_per_s / per_s}
        hot = {"duration_s": 4, "traffic": traffic, "expect": {"max_stall_ms": 200, "takeovers": 0}}
        for subject in session.in_turn(_PAIRS if hot_per_s == HOT_PER_S[0] else ("pair",), run):
            session.measure(Trial("hot", str(hot_per_s), subject, hot, session.pinned()), run)


def measure_many(session, run):
    for count in MANY:
        peers = {"associations": count, "count": count // 500}
        many = workload("many-associations", duration_s=10, peers=peers, fault=[power_off(4, for_s=3)])
        for subject in session.in_turn(_PAIRS if count == MANY[0] else ("pair",), run):
            session.measure(Trial("many", str(count), subject, many, session.pinned()), run)
