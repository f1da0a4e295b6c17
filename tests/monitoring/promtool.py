"""Runs promtool's unit tests on a pair's scrape, held steady but for the series that a test changes."""

import re
import subprocess

import yaml

import shipped

_STEPS = 80  # of 5 s: longer than any rule's `for`
_LACKING = ("hitless_fenced", "hitless_peer_associations{")  # The pair on the loopback has no fence, and no peer.


def steady(value):
    return f"{value}+0x{_STEPS}"


def rising(per_second):
    return f"0+{5 * per_second}x{_STEPS}"


def later(before, after, for_seconds=200):
    steps = for_seconds // 5
    return f"{before}+0x{_STEPS - steps - 1} " + " ".join(
        [str(after)] + ["_" if after == "stale" else str(after)] * steps
    )


def series_of(scrapes, changes=None):
    """`changes` maps a node's name, a space and a pattern for series to their values. Each must match something."""
    series = {}
    for node, text in scrapes.items():
        series[f'up{{job="hitless",instance="{node}"}}'] = node, steady(1)
        for name, value in (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#")):
            series[name] = node, steady(1 if name.startswith(_LACKING) else value)
    for pattern, values in (changes or {}).items():
        matches = [name for name, (node, _) in series.items() if re.match(pattern, f"{node} {name}")]
        assert matches, f"the gateway exports nothing like {pattern}"
        series |= {name: (series[name][0], values) for name in matches}
    return [{"series": name, "values": values} for name, (_, values) in series.items()]


def expect(folder, series, results):
    """`results` maps each query to the labels of all its samples at the end, whose values must be 1."""
    checks = [
        {"expr": query, "eval_time": f"{5 * _STEPS}s", "exp_samples": [{"labels": each, "value": 1} for each in labels]}
        for query, labels in results.items()
    ]
    test = {"interval": "5s", "input_series": series, "promql_expr_test": checks}
    document = {"rule_files": [str(shipped.FOLDER / "alerts.yml")], "evaluation_interval": "5s", "tests": [test]}
    (folder / "test.yml").write_text(yaml.safe_dump(document))
    subprocess.run(["promtool", "test", "rules", folder / "test.yml"], check=True)
