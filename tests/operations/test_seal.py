"""A spool waits for the machine that may have a later copy, and everybody is told for which."""

import base64
import json
import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest
from commands import Operator, line
from rig import BIN, Site, eventually
from spared_fleet import SparedFleet

SOON = "cold_start_after_ms = 3000"
# It prints why a spool waits, and then the messages of the first that is offered.
READER = """
import hitless
with hitless.Client("echo", ["203.0.113.2"], key_file="site/application/echo.key") as client:
    while True:
        for event in client.receive():
            if isinstance(event, hitless.SpoolWaits):
                print(event.reason, flush=True)
            if isinstance(event, hitless.Spooled):
                try:
                    while events := client.read_spool():
                        print(*[each.payload.decode() for each in events if isinstance(each, hitless.Message)])
                except hitless.SpoolDamaged:
                    pass
                client.release_spool()
                raise SystemExit
"""
# It prints whether the first message is flagged.
FLAG_READER = """
import hitless
with hitless.Client("echo", ["203.0.113.1", "203.0.113.2"], key_file="site/application/echo.key") as client:
    while not (messages := [each for each in client.receive() if isinstance(each, hitless.Message)]):
        pass
    print(messages[0].maybe_seen)
"""


def _leave_the_latest_copy_on_a(site: Site) -> Operator:
    """Machine b has begun a new lineage. It has the message "both", and a has "alone" too."""
    operator = Operator(site)
    operator.run("switchover", "--to", "a")
    operator.await_protection()
    operator.make_wait("both")
    operator.cut_power("b")
    eventually(lambda: site.a.status()["standby"] is None)
    operator.make_wait("alone")
    operator.cut_power("a")
    site.b.start()
    eventually(lambda: site.b.status().get("spools_wait_for") == ["a"], 40)
    return operator


def _start_reader(site: Site) -> subprocess.Popen[str]:
    command = ("env", f"PYTHONPATH={BIN.parent / 'lib'}", sys.executable, "-c", READER)
    reader = site.office.start(*command, stdout=subprocess.PIPE)
    assert "hitless spool give-up a" in reader.stdout.readline()
    return reader


def test_it_is_offered_whole_once_that_machine_is_back(make_site: Callable[..., Site]) -> None:
    site = make_site(settings=SOON)
    operator = _leave_the_latest_copy_on_a(site)
    assert "hitless spool give-up a" in site.b.text("status")
    metrics = site.b.get("/metrics")[1].splitlines()
    [awaited] = [each for each in metrics if each.startswith("hitless_spools_wait_for{") and each.endswith(" 1")]
    assert 'machine="a"' in awaited
    assert "no spool waits" in operator.run("spool", "give-up", "b", node="b", expect=1)
    reader = _start_reader(site)
    site.a.start()
    assert reader.communicate(timeout=30)[0].split() == ["both", "alone"]
    eventually(lambda: not operator.spools("a") and not operator.spools("b"))


def test_an_export_says_that_it_may_not_be_the_latest(make_site: Callable[..., Site]) -> None:
    operator = _leave_the_latest_copy_on_a(make_site(settings=SOON))
    output = operator.run("spool", "export", node="b")
    assert "not known to be the latest" in output
    lines = [json.loads(each) for each in output.splitlines() if each[0] == "{"]
    assert [(base64.b64decode(each["payload"]), each["maybe_seen"]) for each in lines if "payload" in each] == [
        (b"both", True)
    ]


def test_it_cannot_be_removed_while_it_waits(make_site: Callable[..., Site]) -> None:
    operator = _leave_the_latest_copy_on_a(make_site(settings=SOON))
    [waiting] = eventually(
        lambda: [each["id"] for each in operator.site.b.ask("spool list") if each["state"] == "on-disk"]
    )
    assert "give-up a" in operator.run("spool", "remove", "--id", waiting, node="b", expect=1)
    operator.run("spool", "give-up", "a", node="b")
    assert "Removed spool" in operator.run("spool", "remove", "--id", waiting, node="b")


def test_a_removal_without_a_primary_does_not_promise_the_older_copy(make_site: Callable[..., Site]) -> None:
    operator = _leave_the_latest_copy_on_a(make_site(settings=SOON))
    [waiting] = eventually(
        lambda: [each["id"] for each in operator.site.b.ask("spool list") if each["state"] == "on-disk"]
    )
    operator.site.b.kill()
    assert "remove any older copy unread" in operator.run("spool", "remove", "--id", waiting, node="b")


def test_a_marked_message_is_flagged_when_it_is_fed_back(make_site: Callable[..., Site]) -> None:
    site = make_site()
    operator = Operator(site)
    operator.mailbox("import", stdin=json.dumps({**json.loads(line("marked")), "maybe_seen": True}) + "\n")
    operator.mailbox("feed", "--all")
    command = ("env", f"PYTHONPATH={BIN.parent / 'lib'}", sys.executable, "-c", FLAG_READER)
    [flag] = site.office.start(*command, stdout=subprocess.PIPE).communicate(timeout=30)[0].split()
    assert flag == "True", "it has lost its flag"


def test_a_machine_that_was_given_up_returns_with_a_spool_for_the_operator(make_site: Callable[..., Site]) -> None:
    site = make_site(settings=SOON)
    operator = _leave_the_latest_copy_on_a(site)
    reader = _start_reader(site)
    operator.run("spool", "give-up", "a", node="b")
    assert reader.communicate(timeout=30)[0].split() == ["both"]
    site.a.start()
    eventually(lambda: [each["late"] for each in site.b.status()["spools"]] == [True], 40)
    operator.await_protection()
    assert "LATE" in site.b.text("status")
    lines = [json.loads(each) for each in operator.run("spool", "export", node="b").splitlines() if each[0] == "{"]
    assert [base64.b64decode(each["payload"]) for each in lines if "payload" in each] == [b"alone"]
    operator.run("spool", "remove", "--id", operator.spools("b")[0], node="b")
    eventually(lambda: not operator.spools("a") and not operator.spools("b"))


@pytest.mark.parametrize("keeps_its_disk", [True, False])
def test_a_machine_that_a_spare_has_replaced_still_ends_the_wait(folder: Path, keeps_its_disk: bool) -> None:
    fleet = SparedFleet(folder, pairs=1, spares=1, settings="vacant_after_ms = 2500")
    try:
        fleet.start()
        survivor = fleet.gateways["pair0", "a"]
        for node in "ab":
            fleet.power_off(("pair0", node))
            shutil.rmtree(folder / "pair0" / node / "run")
        fleet.power_on(("pair0", "a"))
        eventually(lambda: survivor.status().get("held_by") == {"b": "spare0"} and survivor.status()["standby"], 40)
        assert survivor.status()["spools_wait_for"] == ["b"]
        if not keeps_its_disk:
            shutil.rmtree(folder / "pair0/b/state")
        fleet.power_on(("pair0", "b"))
        eventually(lambda: survivor.status()["spools_wait_for"] == [], 30)
    finally:
        fleet.close()
