"""The pair holds what is set aside, and `hitless mailbox` works on it."""

import contextlib
import json
import shutil
import signal
import subprocess
import time

import pytest
from aside import Aside
from lab import BY_CALL, PEER, TIMEOUT_S, Program, eventually
from test_commits import ECHO, answers_of_a_successor


def line(port, name, payload, reason="in_doubt"):
    fields = dict(name=name, reason=reason, time=0, peer_address=PEER, peer_port=1, local_port=port, stream=0)
    return json.dumps(fields | dict(payload_protocol=0, unordered=False, payload=payload.hex())) + "\n"


@contextlib.contextmanager
def without_gateways(lab):
    for node in "ab":
        lab.kill(node)
    try:
        yield
    finally:
        for node in "ab":
            lab.start(node)
        lab.await_protection()


def test_a_waiting_message_can_be_exported_skipped_and_fed_back(run, peer, port, aside):
    idle, association = run("door = listening(); time.sleep(100)"), peer.connect(port)
    for each in b"1", b"bad", b"2":
        peer.send(association, each)
    idle.stop()
    eventually(lambda: len(aside.command("export", "--waiting").splitlines()) == 3)
    bad = json.loads(aside.command("export", "--waiting").splitlines()[1])
    assert bad["name"] in aside.command("list", "--waiting")
    aside.command("skip", "--name", bad["name"])
    assert answers_of_a_successor(run, peer, association) == [b"1", b"2"]
    with pytest.raises(subprocess.CalledProcessError):
        aside.command("drop", "--name", bad["name"] + ",typo")
    assert aside.payloads("skipped") == [b"bad"]
    aside.command("feed", "--all")
    peer.await_last(b"bad")
    assert aside.items() == []


def test_more_than_a_receive_window_can_be_imported_and_fed_back(run, peer, port, aside):
    run(ECHO.replace("2000", "1 << 20") % "message = message[:1]")
    association = peer.connect(port)
    aside.command("import", input="".join(line(port, str(n), bytes([n]) * (1 << 20)) for n in range(4)))
    aside.command("import", input=line(port, "outbound", b"unsent", "unsent"))
    aside.feed_on_successor(port, "--all")
    peer.send(association, b"!")
    assert sorted(peer.await_messages(6)) == [b"\0", b"\1", b"\2", b"\3", b"!", b"unsent"]


def test_a_request_that_is_held_for_long_outlasts_the_sidecar_and_the_primary_with_its_disk(
    lab, run, peer, port, aside
):
    first = run(ECHO % "say('read'); continue", *BY_CALL)
    peer.send(peer.connect(port), b"request")
    first.await_saying("read")
    eventually(lambda: aside.command("export", "--waiting") == "")
    assert aside.items() == []
    first.kill()
    lab.kill(primary := lab.primary())
    shutil.rmtree(lab.folder / primary / "state")
    run(ECHO % "").await_turn()
    lab.start(primary)
    assert aside.await_payloads(1, "in_doubt") == [b"request"] and not aside.file.exists()
    lab.await_protection()


def test_what_the_pair_does_not_take_waits_in_a_file_and_is_passed_on(lab, run, peer, port, aside):
    first = run(ECHO % "say('read'); continue", *BY_CALL)
    peer.send(peer.connect(port), b"request")
    first.await_saying("read")
    with without_gateways(lab):
        first.crash()
        assert b"request".hex() in aside.on_file()
    run(ECHO % "").await_turn()
    eventually(lambda: not aside.on_file())
    assert aside.await_payloads(1) == [b"request"]


def test_what_waits_in_a_file_is_not_passed_to_another_pair(lab, run, peer, port, name, aside):
    first = run(ECHO % "say('read'); continue", *BY_CALL)
    peer.send(peer.connect(port), b"request")
    first.await_saying("read")
    with without_gateways(lab):
        first.crash()
    options = ["-a", name, "--aside", aside.file, "--pair", "peer", "-g", lab.endpoint("p")]
    stranger = Program("time.sleep(1.5)", port, options, lab.folder / f"{name}-stranger")
    stranger.wait(TIMEOUT_S)
    assert "is the owner" in stranger.log() and b"request".hex() in aside.on_file()
    assert Aside(name, lab.folder / "p.toml", aside.file).payloads() == []


def test_a_message_is_logged_whole_if_it_cannot_be_stored(lab, run, peer, port, aside):
    aside.file.mkdir()
    first = run(ECHO % "say('read'); continue", *BY_CALL)
    peer.send(peer.connect(port), b"request")
    first.await_saying("read")
    eventually(lambda: aside.command("export", "--waiting") == "")
    with without_gateways(lab):
        first.crash()
    assert f'"payload":"{b"request".hex()}"' in first.log()


def test_an_exit_waits_until_the_pair_has_the_last_send(lab, run, peer, port):
    text = """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
ours = listening().accept()[0]
ours.send(b"1")
signal.sigwait([signal.SIGUSR1])
ours.send(b"2")
os._exit(0)
"""
    first = run(text)
    peer.connect(port)
    peer.await_last(b"1")
    with without_gateways(lab):
        first.send_signal(signal.SIGUSR1)
        time.sleep(3.5)
        assert first.poll() is None
    assert first.wait(TIMEOUT_S) == 0
    assert peer.await_messages(2) == [b"1", b"2"]
