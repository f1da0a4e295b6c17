"""hitless-bench: from the command line to the results, and from the results to the report."""

import argparse
import os
import subprocess
import sys
from pathlib import Path

from . import ROOT, builds
from .result import Origin, parse, to_terse
from .sections import SECTIONS, SPEED, SUBJECTS
from .session import LimitReached, Session
from .store import Store


def main(tools, arguments):
    options = _parse(arguments)
    store = Store(options.results)
    try:
        if options.command == "run":
            return _run(tools, store, options)
        if options.command == "merge":
            for result in parse("\n".join(file.read() for file in options.files)):
                store.add(result)
        else:
            from .report import documents  # Only rendering needs matplotlib.

            print(documents.render(store, options.results))
    except subprocess.CalledProcessError as error:
        print(f"hitless-bench: {error} Without git's history, give --commit and --first.", file=sys.stderr)
        return 2
    return 0


def _parse(arguments):
    parser = argparse.ArgumentParser(prog="hitless-bench", epilog="drill/README.md says more.")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="measures whatever has not been measured yet")
    add = run.add_argument
    add("sections", nargs="+", choices=["speed", *SECTIONS], help=f"speed stands for: {' '.join(SPEED)}")
    add("--runs", type=int, nargs="+", default=[1, 2, 3], metavar="N", help="which runs of each trial; 1 2 3")
    add("--subjects", nargs="+", choices=SUBJECTS, default=SUBJECTS)
    add("--cases", default="", metavar="REGEX", help="of stalls, held and acceptance: only those that match")
    add("--jobs", type=int, metavar="N", help="of stalls, held and acceptance: so many at a time, on disjoint cores")
    add("--limit", type=int, metavar="N", help="stops after so many drills")
    add("--scale", type=float, default=1, metavar="F", help="the drill's, for a small machine")
    add("--first", type=Path, metavar="DIR", help="the programs of journal/baseline.md's commit, already built")
    add("--commit", help="what to record as this build's commit")
    add("--terse", action="store_true", help="prints the new results at the end, in about 90 characters each")
    merge = commands.add_parser("merge", help="adds results from other files, or from what `run` printed")
    merge.add_argument("files", nargs="+", type=argparse.FileType(), metavar="FILE", help="- is the standard input")
    render = commands.add_parser("render", help="writes the tables and plots as report.md, beside the results")
    for command in (run, merge, render):
        command.add_argument("--results", type=Path, default=ROOT / "build/bench/results", metavar="DIR")
    return parser.parse_args(arguments)


def _run(tools, store, options):
    origin = Origin(options.commit or builds.commit(), len(os.sched_getaffinity(0)), options.scale)
    session = Session(tools, store, origin, options)
    names = [name for chosen in options.sections for name in (SPEED if chosen == "speed" else [chosen])]
    try:
        for run in options.runs:
            for name in names:
                SECTIONS[name](session, run)
        ending = "nothing is left to measure"
    except LimitReached:
        ending = "run it again for the rest"
    if options.terse:
        print(to_terse(session.made))
    print(f"{len(session.made)} new results; {ending}.")
    return 0 if all(each.passed for each in session.earlier(section="acceptance") if "acceptance" in names) else 1
