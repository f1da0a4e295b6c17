"""The threat model names a test for each claim, so a claim must not outlive its test."""

import re
from pathlib import Path

_ROOT = Path(__file__).resolve().parents[2]
_MODEL = (_ROOT / "tests/security.md").read_text()


def _tests():
    names = set()
    for path in (_ROOT / "tests").rglob("*.*"):
        names.add(str(path.relative_to(_ROOT)))
        if path.suffix in (".cc", ".py"):
            text = path.read_text()
            names.update(map(".".join, re.findall(r"^TEST(?:_F|_P)?\((\w+),\s*(\w+)\)", text, re.MULTILINE)))
            names.update(re.findall(r"^def (test_\w+)", text, re.MULTILINE))
    return names


def test_every_claim_names_tests_that_exist():
    tables = re.findall(r"^\| it cannot \| tests \|\n.*\n((?:\|.*\n)+)", _MODEL, re.MULTILINE)
    named = [re.findall(r"`([^`]+)`", row.split("|")[2]) for table in tables for row in table.splitlines()]
    assert len(named) > 30 and all(named)
    assert {name for claim in named for name in claim} - _tests() == set()
