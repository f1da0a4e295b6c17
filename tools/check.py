#!/usr/bin/python3
"""Checks the format of the changed files, and builds and runs the unit tests of their folders.

The changed files are those that differ from HEAD, or else those of the last commit. The cases of the test files that
are named most like them run first. Those that have not ended when the time is up count as not run.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
CASES_PER_PROCESS = 4

# src/NAME and tests/NAME have the suite NAME. These are the exceptions.
SUITES = {
    "client": "mailbox",
    "exec/fence": "exec_fence",
    "exec/replay": "replay",
    "exec/sidecar": "exec_sidecar",
    "proxy": "proxy",
    "src/host/arbiter": "arbiter",
    "src/host/kernel": "kernel",
    "src/spool": "mailbox",
    "tests/exec": "replay",
}


@dataclass
class Batch:
    program: Path
    source: Path
    cases: list[str]


def output_of(*command: str | Path) -> str:
    return subprocess.check_output(command, cwd=ROOT, text=True)


def changed_files() -> list[Path]:
    names = output_of("git", "diff", "--name-only", "HEAD") + output_of("git", "ls-files", "-o", "--exclude-standard")
    names = names or output_of("git", "diff-tree", "--no-commit-id", "--name-only", "-r", "HEAD")
    return [Path(name) for name in names.splitlines() if (ROOT / name).exists()]


def suite_of(file: Path) -> str:
    exceptions = [suite for folder, suite in SUITES.items() if file.is_relative_to(folder)]
    return exceptions[0] if exceptions else file.parts[1]


def batches_of(program: Path) -> list[Batch]:
    with tempfile.NamedTemporaryFile() as listing:
        output_of(program, "--gtest_list_tests", "--gtest_filter=-*.KnownBug*", f"--gtest_output=json:{listing.name}")
        fixtures = json.load(listing)["testsuites"]
    batches = []
    for fixture in fixtures:
        for first in range(0, len(fixture["testsuite"]), CASES_PER_PROCESS):
            cases = fixture["testsuite"][first : first + CASES_PER_PROCESS]
            batches.append(Batch(program, Path(cases[0]["file"]), [f"{fixture['name']}.{c['name']}" for c in cases]))
    return batches


def run(batch: Batch, deadline: float) -> bool | None:
    """Whether the cases pass, or None if there was no time for them."""
    if time.monotonic() > deadline:
        return None
    command = [str(batch.program), "--gtest_brief=1", "--gtest_filter=" + ":".join(batch.cases)]
    try:
        done = subprocess.run(command, capture_output=True, timeout=deadline - time.monotonic())
    except subprocess.TimeoutExpired:
        return None
    if done.returncode != 0:
        print((done.stdout + done.stderr).decode(errors="replace"), flush=True)
    return done.returncode == 0


def passes(command: list[str], arguments: list[str]) -> bool:
    return not arguments or subprocess.run(command + arguments, cwd=ROOT).returncode == 0


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="*", type=Path, help="these instead, by their paths from the repository's root")
    parser.add_argument("--build", type=Path, default=ROOT / "build/check", help="a configured build folder")
    parser.add_argument("--seconds", type=float, default=15, help="the time for the cases, after the build")
    options = parser.parse_args()
    files = options.files or changed_files()
    sources = [file for file in files if file.suffix in (".cc", ".c", ".h")]
    formatted = passes(["clang-format", "--dry-run", "--Werror"], [str(file) for file in sources])
    formatted &= passes(["black", "--check", "--quiet", "--diff"], [str(f) for f in files if f.suffix == ".py"])

    targets = output_of("ninja", "-C", options.build, "-t", "targets", "all")
    suites = sorted({suite_of(file) for file in sources if f"\n{suite_of(file)}_tests:" in targets})
    if not passes(["ninja", "-C", str(options.build)], [f"{suite}_tests" for suite in suites]):
        return False

    batches = [batch for suite in suites for batch in batches_of(options.build / "test-bin" / f"{suite}_tests")]
    words = {word for file in sources for word in file.stem.split("_")} - {"test"}
    batches.sort(key=lambda batch: -len(words & set(batch.source.stem.split("_"))))
    deadline = time.monotonic() + options.seconds
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        results = list(pool.map(lambda batch: run(batch, deadline), batches))

    ran = sum(len(batch.cases) for batch, result in zip(batches, results) if result is not None)
    print(f"Ran {ran} of the {sum(len(batch.cases) for batch in batches)} cases of: {', '.join(suites) or 'no suite'}.")
    for file in files:
        if file.suffix != ".md" and (file not in sources or suite_of(file) not in suites):
            print(f"No unit test covers {file}. It needs `make test`.")
    return formatted and False not in results


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
