"""Writes the latest results as one report, with its plots, into the folder that holds them."""

from ..sections import SECTIONS, SPEED
from . import markdown, plots, tables, targets

_PLOTTED = ("capacity", "shards", "held")


def render(store, folder):
    latest = {section: store.latest(section) for section in SECTIONS}
    speed = [result for section in SPEED for result in latest[section]]
    parts = ["# Benchmark"]
    if speed:
        parts += [targets.summary(latest), _provenance(speed)]
    for section, results in latest.items():
        if not results:
            continue
        parts += [f"## {section}", *_paragraphs(section, results)]
        if section in _PLOTTED:
            plots.save(getattr(plots, section), results, folder / f"{section}.svg")
            parts.append(f"![{section}]({section}.svg)")
    folder.mkdir(parents=True, exist_ok=True)
    report = folder / "report.md"
    report.write_text("\n\n".join(filter(None, parts)) + "\n")
    return report


def _paragraphs(section, results):
    # A search for the highest rate must fail somewhere. What it may never do is to get a message wrong.
    worth_telling = [each for each in results if section != "capacity" or each.wrong or each.restarts]
    return getattr(tables, section)(results), _provenance(results), markdown.failures(worth_telling)


def _provenance(results):
    return f"Measured on {' and '.join(sorted({str(each.origin) for each in results}))}."
