"""Checks that the models and the gateway name the same rules, and that every rule is shown to be able to fail."""

import re
import sys
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def find(pattern, files):
    return {name for path in ROOT.glob(files) for name in re.findall(pattern, path.read_text())}


def complaints():
    modelled = find(r"WITHOUT_(\w+)", "tests/model/*.pml")
    removed_in_turn = find(r"\w+", "tests/model/CMakeLists.txt")
    asserted = find(r"HITLESS_RULE\(\s*(\w+)", "src/**/*.cc")
    in_client = find(r"HITLESS_RULE\(\s*(\w+)", "client/**/*.cc")
    mutants = tomllib.loads("\n".join(path.read_text() for path in (ROOT / "tests/mutants").glob("*.toml")))
    broken = {mutant["rule"] for mutant in mutants.values() if "rule" in mutant}
    for names, lack in [
        (modelled - asserted, "is a rule of a model, but src/ has no HITLESS_RULE for it"),
        (asserted - modelled, "is asserted in src/, but no model has it"),
        (modelled - removed_in_turn, "is not removed by any test in tests/model/CMakeLists.txt"),
        ((asserted | in_client) - broken, "is not broken by any bug in tests/mutants/"),
        (broken - asserted - in_client, "is named in tests/mutants/, but is not asserted"),
    ]:
        yield from (f"{name} {lack}." for name in sorted(names))


if __name__ == "__main__":
    sys.exit("\n".join(complaints()) or 0)
