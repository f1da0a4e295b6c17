"""The shipped units, and the recipes that install them, keep working after a reboot or a change of key."""

import json
import re
import subprocess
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


def test_the_recipe_for_podman_allows_the_call_that_loads_the_fence_and_no_other():
    recipe = (ROOT / "docs/start/containers.md").read_text()
    admin = {"caps": ["CAP_SYS_ADMIN"]}
    podmans = [  # as in version 4.3
        {"names": ["bpf", "setns"], "action": "SCMP_ACT_ALLOW", "includes": admin},
        {"names": ["bpf", "setns"], "action": "SCMP_ACT_ERRNO", "excludes": admin},
    ]
    edit, profile = re.search(r"^jq '(.+)' \\\n.* > (\S+)$", recipe, re.MULTILINE).groups()
    edited = subprocess.check_output(["jq", edit], input=json.dumps({"syscalls": podmans}), text=True)
    others = [rule | {"names": ["setns"]} for rule in podmans]
    assert json.loads(edited)["syscalls"] == [*others, {"names": ["bpf"], "action": "SCMP_ACT_ALLOW"}]
    assert f"--security-opt seccomp={profile} " in recipe
