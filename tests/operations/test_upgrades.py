"""Blocks, spools, waiting and set-aside messages, and calls come through an upgrade, a return and a second upgrade.

HITLESS_EARLIER is the `hitless` program of the last release. HITLESS_RATE is the
number of messages a second, each way.
"""

import os
import tarfile
import time
from pathlib import Path

import pytest
from commands import Operator, line, note_block
from far_peer import FarPeer, add_router
from rig import BIN, eventually

EARLIER = [each for each in os.environ.get("HITLESS_EARLIER", "").split(":") if each]
RATE, SECONDS = int(os.environ.get("HITLESS_RATE", 10_000)), 40
LIVE = """
[[application]]
name = "live"
key_file = "echo.key"

[[listener]]
port = 2905
transport = "ip"
application = "live"
"""


def _leave_spool(gateway):
    """One that version 1.0.0 wrote. Returns its id."""
    folder = gateway.config.parent / "state/spool"
    folder.mkdir(parents=True)
    with tarfile.open(Path(__file__).parents[1] / "stored/d15bcc54.tar.xz") as archive:
        for each in archive:
            if each.name.startswith("spool/a/spool/") and each.isfile():
                (folder / Path(each.name).name).write_bytes(archive.extractfile(each).read())
    return next(folder.glob("*.spool")).stem


def _install(operator, node, program):
    """The steps of docs/start/deployment.md."""
    gateway = getattr(operator.site, node)
    operator.programs[node] = program
    operator.run("check", node=node)
    eventually(lambda: gateway.ask("drain", expect=None)["result"] == "ready")  # once its paths are proven
    gateway.process.terminate()
    assert gateway.process.wait(30) == 0
    operator.boot(node)
    assert gateway.host.run("hitless", "status", gateway.config).returncode in (0, 4, 5)


@pytest.mark.parametrize("earlier", EARLIER)
def test_what_was_stored_is_there_and_what_was_lifted_is_not(make_site, earlier):
    site = make_site(steering="adoption", settings=LIVE)
    spool = _leave_spool(site.a)
    router = add_router(site)
    operator = Operator(site, earlier, router)
    echo = Path(earlier).with_name("hitless-echo")  # with the library of that release
    site.office.start(echo, "live", "site/application/echo.key", "203.0.113.1:7411", "203.0.113.2:7411")
    calls = FarPeer(site, router, "usrsctp", seconds=SECONDS, rate=RATE, links=200)
    ends_at = time.monotonic() + SECONDS
    calls.await_echoes(RATE)
    site.await_associations(1 + calls.links, probed=False)

    def store(name, *verbs):
        (site.folder / "line").write_text(line(name))
        for verb in verbs:
            site.a.host.shell(f"{earlier} mailbox {verb} -a echo --config {site.a.config} <line")

    store("waiting", "import", "feed --all")
    store("aside", "import")
    associations = [each["id"] for each in site.a.ask("associations")]
    for address in "192.0.2.201", "192.0.2.202":
        operator.run("block", "--peer", address)
    _install(operator, "a", BIN / "hitless")
    operator.run("switchover", "--to", "a")
    time.sleep(1)
    _install(operator, "a", earlier)
    operator.run("unblock", "--peer", "192.0.2.202")
    for node in "ba":
        _install(operator, node, BIN / "hitless")
    time.sleep(3)  # A standby offers its blocks once a second.

    assert [operator.blocks(each) for each in ("192.0.2.201", "192.0.2.202")] == [1, 0]
    assert [each["id"] for each in site.a.ask("associations")] == associations
    assert operator.count("aside") == operator.count("waiting", "--waiting") == 1
    assert operator.spools("a") == operator.spools("b") == [spool]
    assert time.monotonic() < ends_at, "the load did not last through the upgrade"
    time.sleep(ends_at - time.monotonic())
    calls.expect_every_echo()


@pytest.mark.parametrize("earlier", EARLIER)
def test_a_block_outlasts_a_power_cut_between_the_installation_and_the_restarts(make_site, earlier):
    operator = Operator(make_site(), earlier)
    operator.run("block", "--peer", "192.0.2.201")
    operator.cut_power("a", "b")
    operator.programs = dict.fromkeys("ab", "hitless")
    operator.boot("a", "b")
    assert operator.blocks("192.0.2.201") == 1


@pytest.mark.parametrize("earlier", EARLIER)
def test_a_block_that_only_an_earlier_standby_has_noted_takes_effect(make_site, earlier):
    operator = Operator(make_site(), earlier)
    _install(operator, "a", BIN / "hitless")
    operator.run("switchover", "--to", "a")
    operator.cut_power("b")
    note_block(operator.site.b, "192.0.2.201")
    operator.boot("b")
    eventually(lambda: "192.0.2.201" in operator.run("peers", expect=None), 20)
