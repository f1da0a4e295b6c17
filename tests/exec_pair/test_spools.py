"""The messages of a spool join those that are set aside."""

import json
import subprocess

import lab as the_lab
import pytest
from lab import BY_CALL, TIMEOUT_S, eventually

ADDRESS = "192.0.2.31"
READER = """
ours = listening(kind=socket.SOCK_SEQPACKET)
while True:
    say("read", ours.recv(100).decode())
"""


@pytest.fixture
def gateway(lab, monkeypatch):
    """One without a WAL, which spools its state when it is stopped."""
    monkeypatch.setattr(the_lab, "SERVICE", [ADDRESS])
    monkeypatch.setattr(the_lab, "_SINGLE", the_lab._SINGLE + "wal.always = false\n")
    lab.start("t") if "t" in lab.processes else lab.add_single("t", ADDRESS, "203.0.113.31")
    yield ["--pair", "peer", "-g", lab.endpoint("t")]
    lab.kill("t")


def restart(lab):
    lab.processes["t"].terminate()
    lab.processes["t"].wait(TIMEOUT_S)
    lab.start("t")


def spools(lab):
    return json.loads(lab.command("t", "spool", "list", "--json") or "null")


@pytest.mark.parametrize("mode", [(*BY_CALL, "--drain-for", 0.1), ("--one-way",)], ids=["call", "one-way"])
def test_a_spool_is_set_aside_and_released_and_can_be_fed_back(lab, run, peer, port, aside, name, mode):
    first, association = run(READER, *mode), peer.connect(port)
    peer.send(association, b"finished")
    first.await_saying("read")
    first.stop()
    messages = [b"%d" % number for number in range(2000)]
    for each in messages:
        peer.send(association, each)
    eventually(lambda: lab.status("t")["counters"]["sctp"]["messages_received"] == 1 + len(messages))
    restart(lab)
    eventually(lambda: spools(lab) and lab.status("t").get("role") == "primary")

    second = run(READER)
    aside.is_partly_spooled = "call" in mode
    assert aside.await_payloads(len(messages), "state_lost") == messages
    left = [f"{name}/aside"] * ("call" in mode) + [f"{name}/retained/aside"]  # The first has the unfinished message.

    def ours():
        return [each["application"] for each in spools(lab) if each["application"].split("/")[0] == name]

    eventually(lambda: sorted(ours()) == left)
    peer.connect(port)
    aside.feed_on_successor(port, "--all")
    assert [each.encode() for each in second.await_saying("read", len(messages))] == messages


def test_an_open_read_outlasts_its_sidecar_and_the_state(lab, run, peer, port, aside):
    first = run(READER, *BY_CALL)
    peer.send(peer.connect(port), b"request")
    first.await_saying("read")
    first.kill()
    restart(lab)
    run(READER).await_turn()
    assert aside.await_payloads(1, "state_lost") == [b"request"]


def test_what_is_set_aside_outlasts_the_state_in_a_spool_of_its_own(lab, run, peer, port, aside, name):
    first = run(READER, *BY_CALL, "--drain-for", 0.1)
    peer.send(peer.connect(port), b"request")
    first.await_saying("read")
    first.stop()
    second = run(READER)
    aside.await_payloads(1)
    items = aside.items()
    second.stop()
    restart(lab)
    eventually(lambda: lab.status("t").get("role") == "primary")
    (spool,) = eventually(lambda: [each for each in spools(lab) if each["application"] == f"{name}/aside"])
    with pytest.raises(subprocess.CalledProcessError) as failure:
        aside.command("export", stderr=subprocess.PIPE)
    assert spool["id"] in failure.value.stderr and json.loads(failure.value.stdout)["whole"] is False
    aside.command(
        "import",
        input=lab.command(
            "t",
            "spool",
            "export",
            "--id",
            next(each["id"] for each in spools(lab) if each["application"] == f"{name}/aside"),
        ),
    )
    aside.is_partly_spooled = True
    assert aside.items() == items
    (retained,) = eventually(lambda: [each for each in spools(lab) if each["application"] == f"{name}/retained/aside"])
    assert b"request".hex() in lab.command("t", "spool", "export", "--id", retained["id"])
