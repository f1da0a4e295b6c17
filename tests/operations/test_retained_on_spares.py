"""Retained reads that have moved to the disks follow a side from machine to machine."""

import json
import secrets
import shutil
import subprocess
import sys

from rig import eventually
from spared_fleet import SparedFleet

MESSAGES = 200
APPLICATION = '[[application]]\nname = "app"\nkey_file = "{key}"\n[[permit]]\napplication = "app"\n'
PEER = """
pair = "peer"
node = "p"
state_dir = "p/state"
run_dir = "p/run"
key_file = "peer.key"
realtime_priority = 0
io_threads = 1
nodes.p = { service = "10.1.255.1", management = "10.3.255.1" }
"""
PRELUDE = "import socket; ours = socket.socket(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_SCTP)\n"
SERVER = """
ours.bind(("", 7000)); ours.listen(); link = ours.accept()[0]
while message := link.recv(1 << 16): link.send(message[:4])
"""
CLIENT = f"""
while ours.connect_ex(("10.1.0.1", 7000)): pass
for number in range({MESSAGES}): ours.send(number.to_bytes(4, "big") * 4096); ours.recv(4)
"""


def _run(office, pair, gateways, text):
    options = "-a", "app", "--pair", pair, "-g", gateways, "--key-file", "app.key", "--aside", f"{gateways}.sqlite"
    return office.start("hitless", "exec", *options, "--", sys.executable, "-c", PRELUDE + text, stdin=subprocess.PIPE)


def _files(machine):
    return {each.name for each in machine.glob("state/**/retained-pair0/[1-9]*")}


def _retained(gateway):
    export = gateway.host.run("hitless", "mailbox", "export", "--retained", "-a", "app", "--config", gateway.config)
    assert export.returncode == 0, export.stderr
    return [int(json.loads(line)["payload"][:8], 16) for line in export.stdout.splitlines()[1:]]


def _await_protection(fleet):
    eventually(lambda: all(fleet.metric(f"10.3.0.{side}:7412", "hitless_redundant") for side in (1, 2)), 30)


def _make_fleet(folder, spares):
    for name in "app.key", "peer.key":
        (folder / name).write_text(secrets.token_hex(32))
    application = APPLICATION.format(key=folder / "app.key")
    tables = application + "[limits]\nreceive_memory = 8388608"
    (folder / "p.toml").write_text(PEER + application)
    return SparedFleet(folder, pairs=1, spares=spares, settings="vacant_after_ms = 2500", tables=tables)


def _read_and_die(fleet):
    fleet.office.shell("ip address add 10.1.255.1/16 dev switch")
    fleet.office.start("hitless", "run", "p.toml")
    server = _run(fleet.office, "pair0", "10.3.0.1,10.3.0.2", SERVER)
    assert _run(fleet.office, "peer", "10.3.255.1", CLIENT).wait(60) == 0
    server.kill()


def test_a_replaced_machine_hands_in_those_that_only_it_has(folder):
    fleet = _make_fleet(folder, spares=1)
    try:
        fleet.start()
        _read_and_die(fleet)
        eventually(lambda: _files(folder / "pair0/a") == _files(folder / "pair0/b") != set())
        for node in "ab":
            fleet.power_off(("pair0", node))
        sole = _files(folder / "pair0/b")
        shutil.rmtree(folder / "pair0/a/run")
        shutil.rmtree(folder / "pair0/a/state/retained-pair0")
        fleet.power_on(("pair0", "a"))
        eventually(lambda: fleet.gateways["pair0", "a"].status().get("held_by") == {"b": "spare0"}, 40)
        fleet.power_on(("pair0", "b"))
        eventually(lambda: _files(folder / "pair0/a") == _files(folder / "spare0") == sole, 30)
        eventually(lambda: not _files(folder / "pair0/b"), 30)
    finally:
        fleet.close()


def test_an_export_fails_while_files_that_were_offered_have_not_come(folder):
    fleet = _make_fleet(folder, spares=1)
    try:
        fleet.start()
        _read_and_die(fleet)
        eventually(lambda: _files(folder / "pair0/a") == _files(folder / "pair0/b") != set())
        primary = fleet.gateways["pair0", "a"]
        fleet.power_off(("pair0", "b"))
        eventually(lambda: primary.status().get("held_by") == {"b": "spare0"}, 40)
        _await_protection(fleet)
        some = next((folder / "pair0/b").glob("state/retained-pair0/[1-9]*"))
        (some.parent / f"9{some.name[1:]}").mkdir()  # It is offered, and cannot be read.
        assert _retained(primary) == list(range(MESSAGES))
        fleet.power_on(("pair0", "b"))
        command = "hitless", "mailbox", "export", "--retained", "-a", "app", "--config", primary.config
        eventually(lambda: "has yet to hand in" in primary.host.run(*command).stderr, 30)
        primary.host.shell(f"hitless mailbox drop --retained -a app --config {primary.config}")
        assert _retained(primary) == []
    finally:
        fleet.close()


def test_an_export_fails_if_a_machine_that_was_given_up_had_the_only_copies(folder):
    fleet = _make_fleet(folder, spares=0)
    try:
        fleet.start()
        survivor = fleet.gateways["pair0", "b"]
        fleet.power_off(("pair0", "b"))
        _read_and_die(fleet)
        eventually(lambda: _files(folder / "pair0/a"))
        fleet.power_off(("pair0", "a"))
        fleet.power_on(("pair0", "b"))
        eventually(lambda: survivor.status().get("spools_wait_for") == ["a"], 40)
        survivor.host.shell(f"hitless spool give-up a --config {survivor.config}")
        command = "hitless", "mailbox", "export", "--retained", "-a", "app", "--config", survivor.config
        eventually(lambda: "has been given up" in survivor.host.run(*command).stderr)
        assert survivor.host.run(*command).returncode != 0, "the export passes for whole"
        survivor.host.shell(f"hitless mailbox drop --retained -a app --config {survivor.config}")
        assert _retained(survivor) == []
    finally:
        fleet.close()


def test_they_outlast_both_machines_and_a_returning_one_does_not_undo_a_drop(folder):
    fleet = _make_fleet(folder, spares=2)
    try:
        fleet.start()
        _read_and_die(fleet)
        eventually(lambda: _files(folder / "pair0/a") == _files(folder / "pair0/b") != set())
        moved = _files(folder / "pair0/b")  # A later file may die with its machine, while its reads stay in the state.

        for count, node in enumerate("ab", 1):
            fleet.power_off(("pair0", node))
            eventually(lambda: sum(_files(folder / spare) >= moved for spare in fleet.spares) == count, 30)
            _await_protection(fleet)
        returned = fleet.gateways["pair0", "a"]
        fleet.power_on(("pair0", "a"))
        eventually(lambda: fleet.spare_states().get("pair0-a") == "idle", 30)
        assert _retained(returned) == list(range(MESSAGES))

        returned.host.shell(f"hitless mailbox drop --retained -a app --config {returned.config}")
        returned.host.shell(f"hitless reclaim {returned.config}")
        _await_protection(fleet)
        eventually(lambda: not _files(folder / "pair0/a"))
        assert _retained(returned) == []
    finally:
        fleet.close()
