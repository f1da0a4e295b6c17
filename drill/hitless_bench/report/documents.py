"""Replaces whatever stands between `<!-- bench:NAME -->` and `<!-- /bench -->` in the documents."""

import re

from .. import ROOT
from ..sections import SECTIONS, SPEED
from . import markdown, plots, tables, targets

_BLOCK = re.compile(r"(<!-- bench:(\w+) -->\n).*?(<!-- /bench -->)", re.DOTALL)
# Results of these commits are marked, until a run replaces them. docs/performance.md says what has changed since.
_EARLIER_DESIGNS = ("a32efc6e45",)
_PLOTTED = ("capacity", "shards", "held")


def render(store, root=ROOT):
    latest = {section: store.latest(section) for section in SECTIONS}
    blocks = {section: _block(section, results) for section, results in latest.items()}
    speed = [result for section in SPEED for result in latest[section]]
    blocks["targets"] = _paragraphs(targets.summary(latest), _provenance(speed))
    for document in (root / "README.md", *sorted(root.glob("docs/*.md"))):
        before = document.read_text()
        after = _BLOCK.sub(lambda found: found[1] + blocks[found[2]] + found[3], before)
        if after != before:
            document.write_text(after)
    for section in _PLOTTED:
        if latest[section]:
            plots.save(getattr(plots, section), latest[section], root / f"docs/results/{section}.svg")


def _block(section, results):
    if not results:
        return _paragraphs(_provenance(results))
    # A search for the highest rate must fail somewhere. What it may never do is to get a message wrong.
    worth_telling = [each for each in results if section != "capacity" or each.wrong or each.restarts]
    return _paragraphs(getattr(tables, section)(results), _provenance(results), markdown.failures(worth_telling))


def _provenance(results):
    if not results:
        return "Not measured yet."
    origins = " and ".join(sorted({str(each.origin) for each in results}))
    is_earlier = any(commit in origins for commit in _EARLIER_DESIGNS)
    return f"Measured on {origins}." + (" **That is an earlier design.**" if is_earlier else "")


def _paragraphs(*texts):
    return "".join(f"\n{text}\n" for text in texts if text) + "\n"
