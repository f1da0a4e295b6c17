"""What is kept of one drill: a line of JSON in a file, or a shorter line that can be copied from a terminal."""

import json
from typing import NamedTuple

_SATURATED = 0.85


class Origin(NamedTuple):
    """Results can be compared, and can continue one another, only if they have the same."""

    commit: str
    cores: int
    scale: float = 1

    def __str__(self):
        scaled = f", with {self.scale:g} of the load" if self.scale != 1 else ""
        return f"{self.cores} cores, at commit `{self.commit}`{scaled}"


class Result(NamedTuple):
    """Rates add up both directions. Times are those of the worse direction, or of the worst fault."""

    origin: Origin
    section: str
    case: str
    subject: str
    run: int
    seed: int
    verdict: str  # pass, fail, or void if the load generator or the instruments could not keep up.
    offered_per_s: float | None = None
    carried_per_s: float | None = None
    p50_ms: float | None = None
    inbound_p99_ms: float | None = None
    outbound_p99_ms: float | None = None
    stall_ms: float | None = None
    cpu_us: float | None = None
    rss_mb: float | None = None
    generator_late_ms: float | None = None  # Its 99th percentile.
    generator_busy: float | None = None
    wrong: int | None = None  # Messages lost, duplicated, reordered or corrupted.
    restarts: int | None = None
    false_takeovers: int | None = None
    takeover_ms: float | None = None
    redundant_s: float | None = None
    quiet_p99_ms: float | None = None
    held_mb: float | None = None  # When the primary died.
    most_held_mb: float | None = None
    resent: int | None = None  # DATA chunks that the gateways sent again, in the whole run.
    complaint: str | None = None  # The judge's first. The terse form leaves it out.

    @property
    def passed(self):
        return self.verdict == "pass"

    @property
    def p99_ms(self):
        return None if self.inbound_p99_ms is None else max(self.inbound_p99_ms, self.outbound_p99_ms)

    @property
    def generator_was_the_limit(self):
        """It had no processor time to spare, or its own lateness is most of the p99."""
        if self.p99_ms is None:
            return False
        return self.generator_busy >= _SATURATED or self.generator_late_ms > max(1, self.p99_ms / 2)

    def to_json(self):
        values = self.origin._asdict() | dict(zip(self._fields[1:], self[1:]))
        return json.dumps({name: value for name, value in values.items() if value is not None}, separators=(",", ":"))

    @classmethod
    def from_json(cls, line):
        values = json.loads(line)
        return cls(Origin(*map(values.pop, Origin._fields)), **values)


def to_terse(results):
    """The origin comes after its results, so that output which has lost its beginning can still be read."""
    lines = [
        "=" + ",".join("" if value is None else str(value) for value in each[1:-1]).rstrip(",") for each in results
    ]
    return "\n".join(lines + ["@" + ",".join(map(str, each.origin)) for each in results[-1:]])


def parse(text):
    """Finds the results in a text, in either form, and passes over all else."""
    results, waiting = [], []
    for line in map(str.strip, text.splitlines()):
        if line.startswith('{"commit"'):
            results.append(Result.from_json(line))
        elif line.startswith("="):
            section, case, subject, run, seed, verdict, *figures = line[1:].split(",")
            waiting.append((section, case, subject, int(run), int(seed), verdict, *map(_figure, figures)))
        elif line.startswith("@"):
            commit, cores, scale = line[1:].split(",")
            results += [Result(Origin(commit, int(cores), _figure(scale)), *values) for values in waiting]
            waiting = []
    if waiting:
        raise ValueError("terse results must be followed by their origin, a line that begins with @")
    return results


def _figure(text):
    return json.loads(text) if text else None
