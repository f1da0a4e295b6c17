#!/usr/bin/python3
"""Prints a verdict for each promise, and then every run, from the folders that run.py has filled: verdicts.py OUT..."""

import collections
import json
import re
import sys
from fnmatch import fnmatch
from pathlib import Path

sys.dont_write_bytecode = True
from scenarios import SCENARIOS

PROMISES = Path(__file__).resolve().parents[2] / "tests/promises/promises.md"
RESTARTS = "(`abort_*`, `init_from_gateway`, `tag_changed`, `association_failed`)"


class Check:
    """One clause of a promise's last column: [FAULTS in] SCENARIOS [(FINDINGS)]."""

    def __init__(self, clause):
        def names(text):
            return re.findall(r"`([^`]+)`", text)

        where, _, findings = clause.replace("(as P3)", RESTARTS).partition("(")
        self.faults = names(where.partition(" in `")[0]) if " in `" in where else []
        self.findings = names(findings) or ["*"]
        self.only_single = "that is single" in where
        self.scenarios = set(SCENARIOS) if "every run" in where else set(names(where)) & set(SCENARIOS)
        self.scenarios |= {
            f"{name}-{variant}" for name in self.scenarios for variant in ("memory", "shards", "refusing")
        }
        self.scenarios -= {"selftest"}

    def covers(self, run, fault):
        named = not self.faults or any(fnmatch(f" {fault['name']} ", f"* {word}[ ;]*") for word in self.faults)
        return (
            run["scenario"] in self.scenarios
            and named
            and not (self.only_single and (fault["double"] or fault.get("may_stall")))
        )

    def is_broken_by(self, fault):
        return any(fnmatch(finding, pattern) for finding in fault["broken"] for pattern in self.findings)


def read_run(folder):
    result = folder / "result.json"
    unfinished = dict(held=None, counts={}, faults=[])
    run = json.loads((folder / "run.json").read_text()) | dict(name=folder.name)
    return run | (json.loads(result.read_text()) if result.exists() else unfinished)


def verdict(checks, runs):
    struck, broken = collections.Counter(), collections.Counter()
    for run in runs:
        for fault in run["faults"]:
            if covering := [check for check in checks if check.covers(run, fault)]:
                breaks = any(check.is_broken_by(fault) for check in covering)
                struck[run["name"]] += "end" in fault and (breaks or "never" not in fault)
                broken[run["name"]] += breaks
    if +broken:
        return "**broken**", ", ".join(f"{name} ({count} of {struck[name]})" for name, count in (+broken).items())
    if +struck:
        return "held", f"{struck.total()} faults in {len(+struck)} runs"
    return "not run" if any(check.scenarios for check in checks) else "not checked", ""


def describe(run):
    faults, counts = run["faults"], run["counts"]
    broken = collections.Counter()
    for fault in faults if run["scenario"] != "selftest" else []:
        broken.update({finding: fault["found"][finding] for finding in fault["broken"]})
    return (
        " ".join([run["name"], *(f"`{setting}`" for setting in run["settings"])]),
        run["commit"] + (f" with {run['old']}" if run["old"] else ""),
        max(0, len(faults) - 1),
        f"{counts.get('in_sent', 0) + counts.get('out_sent', 0):,}",
        f"{max((fault['stall'] for fault in faults), default=0):,}",
        {True: "pass", False: "**fail**", None: "**did not finish**"}[run["held"]],
        ", ".join(f"{finding} × {count:,}" for finding, count in broken.items()),
    )


def print_table(heading, columns, rows):
    print(f"## {heading}\n")
    for row in (columns, ["---"] * len(columns), *rows):
        print("| " + " | ".join(map(str, row)) + " |")


def main():
    described = sorted(
        (path for out in sys.argv[1:] for path in Path(out).glob("*/run.json")), key=lambda path: path.stat().st_mtime
    )
    runs = [read_run(path.parent) for path in described]
    promises = re.findall(r"^\| ([PC]\d+) \|.*\| (.*) \|$", PROMISES.read_text(), re.MULTILINE)
    rows = [(number, *verdict([Check(each) for each in column.split(";")], runs)) for number, column in promises]
    print_table("Verdicts", ("promise", "verdict", "evidence"), rows)
    print()
    columns = "run and seed", "commit", "faults", "messages", "worst stall, ms", "verdict", "not excused"
    print_table("Every run", columns, map(describe, runs))


if __name__ == "__main__":
    main()
