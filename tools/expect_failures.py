#!/usr/bin/python3
"""Demands that each GoogleTest case named KnownBug... fails, and with the message that shows its bug.

A comment on the line before the case gives a part of that message:

    // Fails with: inbox().downs.empty()
    TEST(Suite, KnownBugSomething) {
"""

import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TESTS = Path(__file__).resolve().parents[1] / "tests"
DECLARATION = re.compile(r"// Fails with: (.+)\nTEST\w*\(\s*(\w+),\s*(KnownBug\w+)\)")


def cases_of(program: str) -> list[str]:
    listing = subprocess.check_output([program, "--gtest_list_tests", "--gtest_filter=*.KnownBug*"], text=True)
    suites = re.findall(r"^(\S+\.).*\n((?:  .*\n)+)", listing, re.MULTILINE)
    return [suite + line.split()[0] for suite, lines in suites for line in lines.splitlines()]


def fails_as_expected(program: str, case: str, messages: dict[str, str]) -> bool:
    """Each case has a process of its own, because a bug may show as a crash."""
    run = subprocess.run([program, f"--gtest_filter={case}"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    output = run.stdout.decode(errors="replace")
    message = messages.get(re.sub(r"^\w+/|/\w+$", "", case))  # without the names of its parameters
    if run.returncode == 0:
        print(f"{case} passes: rename it, and take its bug out of the known issues.")
    elif message is None:
        print(f"{case} lacks a comment `// Fails with: ...`. It printed:\n{output}")
    elif message not in output:
        print(f"{case} fails, but not with `{message}`:\n{output}")
    else:
        return True
    return False


def main(programs: list[str]) -> bool:
    declared = (found for source in TESTS.rglob("*.cc") for found in DECLARATION.findall(source.read_text()))
    messages = {f"{suite}.{name}": message for message, suite, name in declared}
    cases = [(program, case) for program in programs for case in cases_of(program)]
    with ThreadPoolExecutor(2) as pool:
        results = list(pool.map(lambda each: fails_as_expected(each[0], each[1], messages), cases))
    print(f"{sum(results)} of {len(results)} known bugs show as expected.")
    return all(results)


if __name__ == "__main__":
    sys.exit(0 if main(sys.argv[1:]) else 1)
