"""Plants each bug of this folder's TOML files in a copy of the tree, and demands that the tests which it names fail.

`wrong` takes the place of `right` in `file`. Each of `tests` must then fail. All of those tests are part of
`make test`. With `rule`, they must fail by the named assertion of that name.
"""

import argparse
import os
import queue
import re
import shutil
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

_ROOT = Path(__file__).resolve().parents[2]
_CORES_PER_COPY = 4


@dataclass(frozen=True)
class Mutant:
    name: str
    file: str
    right: str
    wrong: str
    tests: list
    rule: str = ""  # the named assertion by which each of them must fail

    def fits(self):
        return (_ROOT / self.file).is_file() and (_ROOT / self.file).read_text().count(self.right) == 1


class Copy:
    """The tree with a build of its own, which is kept for the next time."""

    def __init__(self, folder):
        self._tree, self._log = folder / "tree", folder / "log"
        listed = subprocess.check_output(["git", "ls-files", "-coz", "--exclude-standard"], cwd=_ROOT, text=True)
        names = {name for name in listed.split("\0") if (_ROOT / name).is_file()}
        for path in self._tree.glob("*/**/*"):
            name = path.relative_to(self._tree)
            if path.is_file() and name.parts[0] != "build" and str(name) not in names:
                path.unlink()
        for name in names:
            self._update(name)
        self._log.write_text("")
        self._must("cmake", "--preset", "release", "-DHITLESS_WHOLE_PROGRAM=OFF")

    def passes(self, test):
        chosen = f"^{test}(/|$)"  # A suite may have a test for each of its files or parts.
        self._must("cmake", "--build", "build", "-j", str(2 * _CORES_PER_COPY), "--target", _target_of(test))
        self._must("ctest", "--test-dir", "build", "--no-tests=error", "-N", "-R", chosen)
        options = ("--output-on-failure", "--stop-on-failure", "--timeout", "300", "-j", str(_CORES_PER_COPY))
        return self._run("ctest", "--test-dir", "build", *options, "-R", chosen)

    def tests_that_miss(self, mutant):
        path = self._tree / mutant.file
        right = path.read_text()
        path.write_text(right.replace(mutant.right, mutant.wrong))
        try:
            return [test for test in mutant.tests if not self._catches(test, mutant)]
        finally:
            path.write_text(right)

    def _catches(self, test, mutant):
        start = self._log.stat().st_size
        if self.passes(test):
            return False
        return not mutant.rule or f"broken invariant: {mutant.rule}\n".encode() in self._log.read_bytes()[start:]

    def _update(self, name):
        source, copy = _ROOT / name, self._tree / name
        if not copy.exists() or copy.read_bytes() != source.read_bytes():
            copy.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(source, copy)

    def _run(self, *command):
        with open(self._log, "a") as log:
            return subprocess.run(command, cwd=self._tree, stdout=log, stderr=log).returncode == 0

    def _must(self, *command):
        if not self._run(*command):
            raise RuntimeError(f"`{' '.join(command)}` failed; see {self._log}")


def _target_of(test):
    suite = re.split("[./]", test)[0].removesuffix("_in_memory")
    if suite in ("drills", "disks", "operations", "exec_pair", "daemon"):
        return "programs"
    return {"sim": "hitless-sim", "client": "all"}.get(suite, f"{suite}_tests")


def _plant(mutants, folder):
    count = max(1, min(len(mutants), len(os.sched_getaffinity(0)) // _CORES_PER_COPY))
    copies = queue.SimpleQueue()
    for number in range(count):
        copies.put(Copy(folder / str(number)))

    def in_a_copy(method, argument):
        copy = copies.get()
        try:
            return method(copy, argument)
        finally:
            copies.put(copy)

    def is_caught(mutant):
        missing = in_a_copy(Copy.tests_that_miss, mutant)
        verdict = f"MISSED by {', '.join(missing)}" if missing else f"caught by {', '.join(mutant.tests)}"
        print(f"{mutant.name}: {verdict}", flush=True)
        return not missing

    tests = sorted({test for mutant in mutants for test in mutant.tests})
    with ThreadPoolExecutor(count) as pool:
        passed = list(pool.map(lambda test: in_a_copy(Copy.passes, test), tests))
        if not all(passed):
            sys.exit(f"These fail with no bug planted: {[test for test, good in zip(tests, passed) if not good]}")
        caught = sum(pool.map(is_caught, mutants))
    print(f"{caught} of {len(mutants)} planted bugs were caught.")
    return caught == len(mutants)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="only these mutants")
    parser.add_argument("--check", action="store_true", help="only checks that each still fits the code")
    options = parser.parse_args()
    listed = tomllib.loads("\n".join(path.read_text() for path in sorted(Path(__file__).parent.glob("*.toml"))))
    mutants = [Mutant(name, **listed[name]) for name in options.names or listed]
    misfits = [mutant for mutant in mutants if not mutant.fits()]
    for mutant in misfits:
        print(f"{mutant.name}: {mutant.file} no longer has this exactly once, so mend the mutant: {mutant.right}")
    return not misfits and (options.check or _plant(mutants, _ROOT / "build/mutants"))


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
