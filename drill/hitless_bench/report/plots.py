"""The plots. Each function takes a section's results and draws on a figure. Every run is a point."""

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import EngFormatter, NullFormatter

from ..sections import capacity as rates, held as holdings
from ..store import select
from .markdown import SUBJECT_NAMES
from .tables import memory_bound_mb

_STYLE = {
    "svg.fonttype": "none",
    "svg.hashsalt": "hitless",  # The same results give the same file.
    "axes.spines.top": False,
    "axes.spines.right": False,
    "axes.grid": True,
    "grid.alpha": 0.25,
    "legend.frameon": False,
    "font.size": 9,
}
_LIMIT = {"color": "gray", "linestyle": "--", "linewidth": 1}


def save(draw, results, path):
    with matplotlib.rc_context(_STYLE):
        figure = Figure(figsize=(9, 3.4), layout="constrained")
        draw([each for each in results if each.stall_ms is not None], figure)
        figure.savefig(path, metadata={"Date": None, "Creator": None})


def capacity(results, figure):
    waits, cost = figure.subplots(1, 2)
    for subject, name in SUBJECT_NAMES.items():
        steady = [each for each in select(results, subject=subject) if each.case.startswith("steady")]
        _scatter(waits, steady, "offered_per_s", "p99_ms", name.strip("`"))
        # The time is counted under load and the messages to the end, so a run that fell behind would look cheap.
        kept_up = [each for each in steady if each.carried_per_s > 0.98 * each.offered_per_s]
        _scatter(cost, kept_up, "offered_per_s", "cpu_us", name.strip("`"))
    waits.axhline(rates.P99_MS, **_LIMIT)
    waits.set(yscale="log", ylabel="p99, ms")
    waits.yaxis.set_major_formatter("{x:,g}")
    cost.set(ylabel="CPU a message, µs", ylim=0)
    cost.legend()
    for axes in (waits, cost):
        axes.set(xscale="log", xlabel="messages offered a second, both ways", xlim=(10_000, 1_300_000))
        axes.set_xticks([10_000, 30_000, 100_000, 300_000, 1_000_000])
        axes.xaxis.set(major_formatter=EngFormatter(), minor_formatter=NullFormatter())


def shards(results, figure):
    axes = figure.subplots()
    counts = [int(each.case) for each in results]
    axes.plot(counts, [each.offered_per_s for each in results], "_", color="gray", markersize=18, label="offered")
    axes.plot(counts, [each.carried_per_s for each in results], "o", alpha=0.7, label="carried")
    axes.set(xlabel="shards", xticks=rates.SHARDS, ylabel="messages a second, both ways", ylim=0)
    axes.yaxis.set_major_formatter(EngFormatter())
    axes.legend()


def held(results, figure):
    takeover, memory = figure.subplots(1, 2)
    for kind in holdings.KINDS:
        chosen = [each for each in results if each.case.startswith(kind)]
        _scatter(takeover, chosen, "held_mb", "takeover_ms", kind)
        _scatter(memory, chosen, "most_held_mb", "rss_mb", kind)
    span = [0, max(each.most_held_mb for each in results)]
    memory.plot(span, list(map(memory_bound_mb, span)), label="1.3 × held + 200 MB", **_LIMIT)
    takeover.set(xlabel="held at the fault, MB", ylabel="takeover, ms", ylim=(0, 1.5 * takeover.get_ylim()[1]))
    memory.set(xlabel="most held, MB", ylabel="peak memory, MB", ylim=0)
    memory.legend()


def _scatter(axes, results, x, y, label):
    axes.plot(
        [getattr(each, x) for each in results], [getattr(each, y) for each in results], "o", alpha=0.7, label=label
    )
