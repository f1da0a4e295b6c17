"""docs/known-issues.md and the tests that are expected to fail must name the same bugs."""

import ast
import re
from pathlib import Path

_ROOT = Path(__file__).resolve().parents[2]
_TESTS = _ROOT / "tests"
_SLOW = _TESTS / "drill/test_known_bugs.py"
_TABLE = (_ROOT / "docs/known-issues.md").read_text().split("\n## ")[0]


def _rows(text):
    """What happens, and the names of its tests."""
    rows = re.findall(r"^\| (?!what happens|---)(.+) \| ([^|]+) \|$", text, re.MULTILINE)
    return [(bug, re.findall(r"`([^`]+)`", tests)) for bug, tests in rows]


def _names():
    return [name for _, names in _rows(_TABLE) for name in names]


def _marked_in(source):
    """The functions of a Python file that have the mark, or a parameter with it, or use a constant that holds it."""
    tree, marks = ast.parse(source), ["xfail"]
    marks += [node.targets[0].id for node in tree.body if isinstance(node, ast.Assign) and "xfail" in ast.dump(node)]
    functions = [node for node in ast.walk(tree) if isinstance(node, ast.FunctionDef)]
    return {each.name for each in functions for one in each.decorator_list for mark in marks if mark in ast.dump(one)}


def _expected_failures():
    """Those that `make test` runs."""
    found = set(re.findall(r"sim\.known_bug_\w+", (_TESTS / "sim/CMakeLists.txt").read_text()))
    for path in _TESTS.rglob("*.cc"):
        found.update(map(".".join, re.findall(r"^TEST\w*\(\s*(\w+),\s*(KnownBug\w+)", path.read_text(), re.MULTILINE)))
    for path in _TESTS.rglob("test_*.py"):
        found.update(_marked_in(path.read_text()))
    return found


def _slow_expected_failures():
    calls = [node for node in ast.walk(ast.parse(_SLOW.read_text())) if isinstance(node, ast.Call)]
    known = [call.args[1:] for call in calls if getattr(call.func, "id", "") == "known"]
    return {f"[{'-'.join(str(value.value) for value in values)}]" for values in known}


def _matches(name, test):
    """A star stands for anything, and a parameter behind a function's name is left out."""
    pattern = re.escape(re.sub(r"(?<=.)\[.*\]$", "", name))
    return re.fullmatch(pattern.replace(r"\*", ".*"), test)


def test_each_test_that_a_row_names_is_expected_to_fail():
    tests = _expected_failures() | _slow_expected_failures()
    names = [name for name in _names() if " " not in name]  # The others are commands.
    assert names and [name for name in names if not any(_matches(name, test) for test in tests)] == []


def test_each_expected_failure_has_a_row():
    tests, names = _expected_failures() | _slow_expected_failures(), _names()
    assert tests and [test for test in tests if not any(_matches(name, test) for name in names)] == []
