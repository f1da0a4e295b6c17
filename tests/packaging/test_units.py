"""The shipped units, and the recipes that install them, keep working after a reboot or a change of key."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
UNITS = sorted([*ROOT.glob("packaging/*.conf"), *ROOT.glob("packaging/*.service")])


@pytest.mark.parametrize("unit", UNITS, ids=lambda unit: unit.name)
def test_a_key_is_read_from_its_file_and_not_from_a_copy_made_at_the_start(unit):
    assert not re.search(r"^LoadCredential", unit.read_text(), re.MULTILINE)


def test_a_recipe_enables_each_unit_that_it_starts():
    recipes = (ROOT / "docs/start/recipes.md").read_text()

    def named_by(verbs):
        return {unit for units in re.findall(rf"^systemctl (?:{verbs}) (.*)", recipes, re.M) for unit in units.split()}

    assert named_by("restart|start") and named_by("restart|start") <= named_by("enable")


def test_the_gateway_may_make_the_calls_that_systemd_leaves_out_of_a_service():
    unit = (ROOT / "packaging/debian/hitless.service").read_text()
    allowed = " ".join(re.findall(r"^SystemCallFilter=([^~].*)", unit, re.MULTILINE)).split()
    assert {"bpf", "mincore"} <= set(allowed)
