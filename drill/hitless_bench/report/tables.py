"""The table of each section. Each function takes that section's results."""

from ..sections import acceptance as workloads, capacity as rates, held as holdings, rated, stalls as cells
from ..store import select
from .markdown import SUBJECT_NAMES, mark, number, runs, table, trials, worst

_PROMISE_MS = 3000
_GENERATOR = {"generator_late_ms": "generator's lateness, p99 ms", "generator_busy": "its cores, busy"}
_P99 = {"inbound_p99_ms": "p99 in, ms", "outbound_p99_ms": "p99 out, ms"}
_CARRIED = {"offered_per_s": "offered /s", "carried_per_s": "carried /s"}
_RECOVERY = {"takeover_ms": "takeover, ms", "stall_ms": "worst stall, ms", "redundant_s": "redundant after, s"}


def capacity(results):
    rows = []
    for subject, name in SUBJECT_NAMES.items():
        for run in sorted({each.run for each in select(results, subject=subject)}):
            tried = select(results, subject=subject, run=run)
            steady, struck = rates.best(tried, "steady"), rates.best(tried, "failover")
            figures = [rates.rate_of(steady), steady.p99_ms, steady.cpu_us] if steady else [None] * 3
            figures += [rates.rate_of(struck), struck.stall_ms] if struck else [None] * 2
            rows.append([name, run, *map(number, figures), _next_step(tried, steady)])
    header = [
        "",
        "run",
        "steady /s",
        "p99, ms",
        "CPU, µs",
        "through a failover /s",
        "its stall, ms",
        "the next step up",
    ]
    return table(header, rows)


def _next_step(tried, steady):
    floor = rates.rate_of(steady) if steady else 0
    above = [each for each in tried if each.case.startswith("steady") and rates.rate_of(each) > floor]
    if not above:
        return "–"
    step = min(above, key=rates.rate_of)
    blame = "; **the generator was the limit**" if step.generator_was_the_limit else ""
    return f"{number(rates.rate_of(step))}: p99 {number(step.p99_ms)} ms{blame}"


def overload(results):
    columns = _CARRIED | {"restarts": "restarts", "false_takeovers": "takeovers"}
    return trials(results, {"twice": "twice its steady rate"}, columns | _GENERATOR)


def shards(results):
    cases = {str(count): f"`io_threads = {count}`" for count in rates.SHARDS}
    return trials(results, cases, _CARRIED | {"stall_ms": "longest wait, ms"} | _GENERATOR)


def cost(results):
    cases = {"direct": "peers send to the primary", "via-standby": "peers send to the standby"}
    return trials(results, cases, {"p50_ms": "p50, ms"} | _P99 | {"cpu_us": "CPU, µs"} | _GENERATOR)


def failover(results):
    return trials(results, {"plain": "plain", "shadowing": "shadowing"}, _RECOVERY)


def hot(results):
    cases = {str(per_s): f"{per_s:,}/s each way" for per_s in rated.HOT_PER_S}
    return trials(results, cases, _P99 | {"quiet_p99_ms": "the others' p99, ms"} | _GENERATOR)


def many(results):
    cases = {str(count): f"{count:,}" for count in rated.MANY}
    return trials(results, cases, {"rss_mb": "peak memory, MB"} | _RECOVERY | _GENERATOR)


def stalls(results):
    rows = [
        [stack, f"`{profile}`", *(_stall(results, cells.case(stack, profile, each)) for each in cells.STEERINGS)]
        for stack in cells.STACKS
        for profile in cells.PROFILES
    ]
    return table(["peer's stack", "profile", *(f"{each}, ms" for each in cells.STEERINGS)], rows)


def _stall(results, case):
    chosen = select(results, case=case)
    stall_ms = worst(chosen, "stall_ms")
    text = f"**{number(stall_ms)}**" if (stall_ms or 0) > _PROMISE_MS else number(stall_ms)
    return text + "".join(sorted(set(map(mark, chosen))))


def memory_bound_mb(held_mb):
    return 1.3 * held_mb + 200


def held(results):
    columns = {"held_mb": "held at the fault, MB", "takeover_ms": "takeover, ms", "redundant_s": "redundant after, s"}
    columns |= {"resent": "chunks resent", "most_held_mb": "most held, MB", "rss_mb": "peak memory, MB"}
    rows = []
    for kind in holdings.KINDS:
        for gigabytes in holdings.GIGABYTES:
            if chosen := select(results, case=f"{kind}-{gigabytes}"):
                shares = [each.rss_mb / memory_bound_mb(each.most_held_mb) for each in chosen if each.rss_mb]
                figures = (runs(chosen, field) for field in columns)
                rows.append([kind, *figures, f"{max(shares):.0%}" if shares else "–"])
    return table(["", *columns.values(), "of 1.3 × held + 200 MB"], rows)


def acceptance(results):
    columns = _RECOVERY | {"p99_ms": "p99, ms", "rss_mb": "memory, MB", "wrong": "messages wrong"}
    rows = []
    for name in workloads.names():
        chosen = select(results, case=name)
        passed = f"{len(select(chosen, verdict='pass'))} of {len(chosen)}"
        verdict = passed if all(each.passed for each in chosen) else f"**{passed}**"
        cores = str(chosen[0].origin.cores) if chosen else ""
        rows.append([f"`{name}`", cores, verdict, *(number(worst(chosen, field)) for field in columns)])
    return table(["workload", "cores", "seeds passed", *columns.values()], rows)
