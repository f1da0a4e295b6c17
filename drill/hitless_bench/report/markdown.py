"""How figures are written."""

from ..store import select

SUBJECT_NAMES = {"pair": "this version", "first": "first version", "single": "`--single`", "baseline": "`--baseline`"}
_MARKS = {"pass": "", "fail": " ✗", "void": " ?"}


def table(header, rows):
    lines = [header, ["---"] * len(header), *rows]
    return "\n".join("| " + " | ".join(map(str, line)) + " |" for line in lines)


def number(value):
    if value is None:
        return "–"
    return f"{value:,.0f}" if abs(value) >= 100 else f"{float(f'{value:.3g}'):g}"


def mark(result):
    return _MARKS[result.verdict]


def runs(results, field):
    """Every run's figure, in the order of the runs."""
    in_order = sorted(results, key=lambda each: each.run)
    return " · ".join(number(getattr(each, field)) + mark(each) for each in in_order) or "–"


def worst(results, field):
    return max((getattr(each, field) for each in results if getattr(each, field) is not None), default=None)


def trials(results, cases, columns):
    """A row for each case and subject. `cases` and `columns` map to their titles."""
    rows = [
        [title, name, *(runs(chosen, field) for field in columns)]
        for case, title in cases.items()
        for subject, name in SUBJECT_NAMES.items()
        if (chosen := select(results, case=case, subject=subject))
    ]
    return table(["", "", *columns.values()], rows)


def failures(results):
    """Says what is known of each run that did not pass."""
    lines = [
        f"- {each.case}, {SUBJECT_NAMES[each.subject]}, seed {each.seed}{mark(each)}: {each.complaint or _facts(each)}"
        for each in results
        if not each.passed
    ]
    return "\n".join(lines)


def _facts(result):
    if result.stall_ms is None:
        return "the run gave no figures."
    takeover = f", takeover {number(result.takeover_ms)} ms" if result.takeover_ms else ""
    return (
        f"{result.wrong} messages wrong, {result.restarts} restarts, {result.false_takeovers} false takeovers, "
        f"worst stall {number(result.stall_ms)} ms{takeover}."
    )
