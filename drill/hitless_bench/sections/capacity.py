"""The highest rate that each subject holds, and what the pair carries when it is offered more."""

from ..store import select
from ..trial import Trial, power_off, workload
from . import search

# Messages a second, both ways together.
RATES = [1000 * each for each in (10, 15, 20, 25, 30, 40, 50, 60, 70, 80, 100, 120, 140, 170, 200, 240, 280)]
RATES += [1000 * each for each in (300, 330, 360, 400, 460, 530, 600, 700, 800, 1000, 1200)]
SHARDS = (1, 2, 4, 8)
P99_MS = 10

_GUESS = {"pair": 300_000, "first": 50_000, "single": 330_000, "baseline": 30_000}
_FAILOVER_ATTEMPTS = 4
_STEADY_S = 15  # The load comes on all at once, and its first tenth of a second would be the p99 of a short run.
_FLOOD = 1_000_000


def measure(session, run):
    for subject in session.in_turn(_GUESS, run):
        top = _steady_step(session, subject, run)
        for rate in RATES[: top + 1][::-1][:_FAILOVER_ATTEMPTS] if subject in ("pair", "first") else ():
            if _holds(session, subject, run, rate) and session.measure(_failover(session, subject, rate), run).passed:
                break


def measure_overload(session, run):
    for subject in session.in_turn(("pair", "first"), run):
        twice = _overload(2 * RATES[max(0, _steady_step(session, subject, run))], duration_s=4)
        session.measure(Trial("overload", "twice", subject, twice, session.pinned()), run)


def measure_shards(session, run):
    for subject in session.in_turn(("pair",), run):
        for shards in SHARDS:
            options = (*session.pinned(max(4, shards)), "--set", f"io_threads={shards}")
            session.measure(Trial("shards", str(shards), subject, _overload(_FLOOD, duration_s=3), options), run)


def rate_of(result):
    return _unscaled_rate_of(result) * result.origin.scale


def best(results, kind, **wanted):
    """Of the `steady` or the `failover` trials, the one that passed at the highest rate."""
    passed = select(results, verdict="pass", **wanted)
    return max((each for each in passed if each.case.startswith(kind)), key=rate_of, default=None)


def _unscaled_rate_of(result):
    return int(result.case.partition("-")[2].removesuffix("k")) * 1000


def _steady_step(session, subject, run):
    """A later run starts where the one before it ended."""
    before = best(session.earlier(section="capacity"), "steady", subject=subject, run=run - 1)
    start = RATES.index(_unscaled_rate_of(before) if before else _GUESS[subject])
    return search.highest(lambda at: _holds(session, subject, run, RATES[at]), len(RATES), start, stride=1)


def _holds(session, subject, run, rate):
    steady = _surge(rate, duration_s=_STEADY_S, fault=[], expect={"p99_ms": P99_MS, "takeovers": 0})
    return session.measure(Trial("capacity", f"steady-{rate // 1000}k", subject, steady, session.pinned()), run).passed


def _failover(session, subject, rate):
    struck = _surge(rate, duration_s=6, fault=[power_off(2, for_s=2)], expect={"takeovers": 1})
    return Trial("capacity", f"failover-{rate // 1000}k", subject, struck, session.pinned())


def _overload(rate, duration_s):
    return _surge(rate, duration_s=duration_s, fault=[], expect={"max_stall_ms": 60_000, "takeovers": 0})


def _surge(rate, **changes):
    return workload("surge", traffic={"inbound_per_s": rate / 2, "outbound_per_s": rate / 2}, **changes)
