#!/usr/bin/python3
"""Lints each file that version 1.0.0 lacked: C++ with clang-tidy, Python with flake8, and Go with `go vet`.

It also checks the types of the Python source among them, which tests are not.
"""

import argparse
import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
LAST_UNLINTED_COMMIT = "d15bcc54"

Command = list[str]


def git(*words: str) -> list[Path]:
    return [Path(line) for line in subprocess.check_output(["git", *words], cwd=ROOT, text=True).splitlines()]


def oldest_known_commit() -> str:
    """A shallow clone cannot tell which of the files that it began with are new."""
    if subprocess.run(["git", "cat-file", "-e", LAST_UNLINTED_COMMIT], cwd=ROOT, capture_output=True).returncode == 0:
        return LAST_UNLINTED_COMMIT
    oldest = str(git("rev-list", "--max-parents=0", "HEAD")[0])
    print(f"This clone is shallow, so only the files since {oldest:.8} are linted. `git fetch --unshallow` ends that.")
    return oldest


def new_files() -> list[Path]:
    added = git("diff", "--name-only", "--find-renames", "--diff-filter=A", oldest_known_commit())
    return added + git("ls-files", "--others", "--exclude-standard")


def folders_in(unit: Path) -> set[Path]:
    """The folders of a translation unit's sources. A unity build includes several in one file."""
    sources = re.findall(r'#include "(.*)"', unit.read_text()) if "Unity" in unit.parts else [unit]
    return {Path(source).parent for source in sources}


def tidy(files: list[Path], build: Path) -> list[Command]:
    units = {Path(entry["file"]) for entry in json.loads((build / "compile_commands.json").read_text())}
    folders = {ROOT / file.parent for file in files}
    # A layer's headers are reached through a link, so only the end of the path is the same.
    only = json.dumps([{"name": "/" + str(file).removeprefix("src/")} for file in files])
    command = ["clang-tidy", "--quiet", f"-p={build}", "--header-filter=.*", f"--line-filter={only}", "--extra-arg=-w"]
    return [[*command, str(unit)] for unit in sorted(units) if unit.exists() and folders_in(unit) & folders]


def commands(files: list[Path], build: Path) -> list[Command]:
    python = [str(file) for file in files if file.suffix == ".py"]
    found = tidy([file for file in files if file.suffix in (".cc", ".c", ".h")], build)
    if python:
        found.append([sys.executable, "-m", "flake8", "--max-line-length=120", "--extend-ignore=E203", *python])
    mypy = [sys.executable, "-m", "mypy", f"--cache-dir={os.devnull}"]
    found += [[*mypy, file] for file in python if not file.startswith("tests/")]
    packages = sorted({str(file.parent) for file in files if file.suffix == ".go"})
    return found + [["env", "-C", package, "go", "vet", "."] for package in packages]


def passes(command: Command) -> bool:
    done = subprocess.run(command, cwd=ROOT, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    if done.returncode != 0:
        print(done.stdout, flush=True)
    return done.returncode == 0


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="*", type=Path, help="only these, by their paths from the repository's root")
    parser.add_argument("--build", type=Path, default=ROOT / "build", help="a configured build folder")
    options = parser.parse_args()
    files = options.files or new_files()
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        results = list(pool.map(passes, commands(files, options.build)))
    print(f"{sum(results)} of {len(results)} checks of {len(files)} files passed.")
    return all(results)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
