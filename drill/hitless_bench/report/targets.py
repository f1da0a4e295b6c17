"""The table of targets. Each is judged by its worst run, and a run that did not pass misses it."""

import math
import statistics
from typing import NamedTuple

from ..sections import capacity, rated
from ..store import select
from .markdown import mark, number, table

_NO_AIM = math.nan


class _Target(NamedTuple):
    title: str
    section: str
    case: str | None  # None for the highest rate at which a failover passed.
    figure: object  # A function of a result.
    must: float
    aim: float = _NO_AIM
    higher_is_better: bool = False


def summary(latest):
    """`latest` has the results of each section."""
    rows = [
        [each.title, number(each.must), number(None if each.aim is _NO_AIM else each.aim)]
        + [_figures(each, latest, "pair"), _figures(each, latest, "first"), _verdict(each, latest)]
        for each in _targets(latest)
    ]
    return table(["figure", "must reach", "aim", "this version", "first version", "worst run"], rows)


def _targets(latest):
    def steady(subject, run):
        return capacity.best(latest["capacity"], "steady", subject=subject, run=run)

    def added_p99_ms(result):
        single = select(latest["cost"], subject="single", run=result.run, verdict="pass")
        return result.p99_ms - single[0].p99_ms if single else None

    def carried_percent(result):
        held = steady(result.subject, result.run)
        return held and 100 * result.carried_per_s / held.offered_per_s

    def field(name):
        return lambda result: getattr(result, name)

    plain = [best for run in _runs(latest["capacity"]) if (best := steady("baseline", run))]
    if plain:
        rate, cpu_us = statistics.median(map(capacity.rate_of, plain)), statistics.median(each.cpu_us for each in plain)
        title = f"highest rate through a failover, /s (`--baseline` holds {number(rate)})"
        yield _Target(title, "capacity", None, capacity.rate_of, 10 * rate, 1_000_000, higher_is_better=True)
        title = f"CPU a message at rated load, µs (`--baseline` spends {number(cpu_us)})"
        yield _Target(title, "cost", "direct", field("cpu_us"), cpu_us / 2, cpu_us / 4)
    yield _Target("p99 that replication adds, ms", "cost", "direct", added_p99_ms, 1, 0.25)
    yield _Target("the same when peers send to the standby, ms", "cost", "via-standby", added_p99_ms, 1, 0.25)
    yield _Target("takeover, ms", "failover", "plain", field("takeover_ms"), 100, 30)
    yield _Target("worst stall with shadowing, ms", "failover", "shadowing", field("stall_ms"), 150, 50)
    for count in rated.MANY:
        title = f"memory for {count:,} associations{'' if count == rated.MANY[0] else ' (the aim)'}, MB"
        yield _Target(title, "many", str(count), field("rss_mb"), 1024)
    title = f"p99 beside an association with {rated.HOT_PER_S[0]:,}/s each way, ms"
    yield _Target(title, "hot", str(rated.HOT_PER_S[0]), field("quiet_p99_ms"), 5)
    title = "carried when twice the capacity is offered, % of it"
    yield _Target(title, "overload", "twice", carried_percent, 80, higher_is_better=True)


def _runs(results):
    return sorted({each.run for each in results})


def _measured(target, latest, subject):
    """A result and its figure for each run. Either may be None."""
    results = select(latest[target.section], subject=subject)
    if target.case is None:
        chosen = [capacity.best(results, "failover", run=run) for run in _runs(results)]
    else:
        chosen = sorted(select(results, case=target.case), key=lambda each: each.run)
    return [(each, target.figure(each) if each and each.stall_ms is not None else None) for each in chosen]


def _figures(target, latest, subject):
    measured = _measured(target, latest, subject)
    return " · ".join(number(figure) + (mark(result) if result else "") for result, figure in measured) or "–"


def _verdict(target, latest):
    measured = _measured(target, latest, "pair")
    if not measured:
        return "not measured"

    def reaches(limit):
        return all(
            figure is not None and result.passed and (figure >= limit if target.higher_is_better else figure <= limit)
            for result, figure in measured
        )

    return "aim reached" if reaches(target.aim) else "reached" if reaches(target.must) else "**missed**"
