"""Go programs that are built without cgo, with one `replace` line for their SCTP module."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import hitless
import pytest
from lab import BIN, BY_REST, TIMEOUT_S, eventually
from test_out_of_reach import wrapped
from test_under_load import strike

ROOT = Path(__file__).resolve().parents[2]
AMF = ROOT / "drill/exec_bench/amf"
SETUP, SETUP_RESPONSE, NGAP = bytes([0, 21, 0, 3, 0, 0, 0]), bytes([0x20, 21, 0, 3, 0, 0, 0]), 60


def go(folder, *words):
    environment = {name: value for name, value in os.environ.items() if name != "LD_PRELOAD"}
    environment |= dict(CGO_ENABLED="0", GOPROXY="off", GOFLAGS="-buildvcs=false", GOCACHE=str(BIN.parent / "go-cache"))
    return subprocess.run(["go", *words], cwd=folder, env=environment, stderr=subprocess.PIPE, text=True)


def built(source, folder, replaced=1):
    shutil.copytree(source, folder, dirs_exist_ok=True)
    for words in [["run", ROOT / "exec/go/replace.go"]] * replaced + [["build", "-o", "program"]]:
        done = go(folder, *words)
        assert done.returncode == 0, done.stderr
    return folder / "program"


@pytest.fixture(scope="session")
def amf(tmp_path_factory):
    return built(AMF, tmp_path_factory.mktemp("amf"))


@pytest.fixture(scope="session")
def obedient(tmp_path_factory):
    return built(Path(__file__).parent / "obedient", tmp_path_factory.mktemp("obedient"), replaced=2)


def test_an_ngap_server_answers_each_message_once_through_restarts_kills_and_takeovers(
    run, peer, port, lab, aside, amf
):
    options = "--on-succession", "keep", "--answer-key", "2:20"
    program, links = run(amf, *options), [peer.connect(port) for _ in range(8)]
    for each in links:
        peer.send(each, SETUP, payload_protocol=NGAP)
    peer.await_messages(len(links))
    sent = []
    for fault in "stop", "takeover", "kill", "stop":
        for each in links * 40:
            sent.append(b"\0\x2e\x40%d" % len(sent))
            peer.send(each, sent[-1], payload_protocol=NGAP, stream=1)
        if fault == "kill":
            agent = program.child()
            os.kill(int(Path(f"/proc/{agent}/task/{agent}/children").read_text()), signal.SIGKILL)
            assert program.wait(TIMEOUT_S) == 128 + signal.SIGKILL
        else:
            strike(lab, fault, program)
        program = program if fault == "takeover" else run(amf, *options)
        eventually(lambda: len({each[3:] for each in peer.got()}) == len(sent) + 1)
    assert aside.payloads() == []
    for number, each in enumerate(links):
        assert peer.got(each) == [SETUP_RESPONSE, *(b"\0\4" + asked[2:] for asked in sent[number :: len(links)])]
    assert {each.payload_protocol for each in peer.of(hitless.Message)} == {NGAP}
    assert not peer.of(hitless.Down)


def test_a_program_that_was_built_without_the_line_is_refused_with_the_way_to_get_it(run, tmp_path):
    program = run(built(AMF, tmp_path, replaced=0))
    assert program.wait(TIMEOUT_S) == 125
    assert "replace.go" in program.log()


def test_a_module_with_a_call_that_is_not_served_is_refused(tmp_path):
    shutil.copytree(Path(__file__).parent / "obedient", tmp_path, dirs_exist_ok=True)
    (tmp_path / "fork/more.go").write_text('package sctp\nimport "syscall"\nvar _ = syscall.Sendto(0, nil, 0, nil)\n')
    done = go(tmp_path, "run", ROOT / "exec/go/replace.go")
    assert done.returncode != 0 and "more.go: it calls syscall.Sendto()" in done.stderr


def test_a_fork_like_free5gcs_has_its_timeouts_options_and_notifications(run, peer, port, obedient):
    program, association = run(obedient), peer.connect(port)
    assert program.await_saying("rto") == ["[0 500 1500 100]"]
    program.await_saying("timeout")
    large = os.urandom(100_000)
    peer.send(association, large)
    assert peer.await_messages(1) == [large]
    peer.client.shutdown(association)
    program.await_saying("closed")
    assert program.said("notification")[-2:] == ["8005", "8001"]  # SCTP_SHUTDOWN_EVENT, SCTP_ASSOC_CHANGE
    assert program.said("ended") == ["<nil>"]


def test_a_reader_learns_of_an_abort(run, peer, port, obedient):
    program, association = run(obedient), peer.connect(port)
    program.await_saying("timeout")
    peer.client.abort(association)
    assert program.await_saying("ended") == ["connection reset by peer"]


def test_a_successor_that_dials_is_given_its_predecessors_association(run, peer, port, obedient, tmp_path):
    dialling = wrapped(tmp_path, f"exec {obedient} $1 {port + 1}")
    program = run(dialling)
    assert program.await_saying("dialled") == ["connection refused"]
    peer.listen(port + 1)
    for count in 1, 2:
        program.stop()
        program = run(dialling)
        assert peer.await_messages(count) == [b"hello"] * count
    assert len(peer.of(hitless.Up)) == 1 and not peer.of(hitless.Down)


def test_a_goroutine_that_waits_for_a_full_peer_holds_up_no_other(run, new_peer, port, obedient):
    run(obedient)
    deaf, other = new_peer(), new_peer()
    deaf.client.await_acceptance(deaf.send(deaf.connect(port), b"flood"))
    association = other.connect(port)
    for count in range(1, 50):
        other.send(association, b"echo")
        other.await_messages(count)
    assert [each[0] for each in deaf.await_last(b"flood")[:-1]] == list(range(200))


def test_an_exit_behind_a_wrapper_waits_for_the_last_send(run, peer, port, obedient, tmp_path):
    program, association = run(wrapped(tmp_path, f"{obedient} $1; echo status $?")), peer.connect(port)
    peer.send(association, b"exit")
    assert program.wait(TIMEOUT_S) == 0 and program.said("status") == ["0"]
    assert peer.await_messages(1) == [b"goodbye"]


def test_a_message_at_which_it_panics_is_set_aside(run, peer, port, aside, obedient):
    program, association = run(obedient), peer.connect(port)
    peer.send(association, b"panic")
    while not eventually(lambda: program.poll() or aside.payloads()) == [b"panic"]:
        assert program.returncode == 2
        program = run(obedient)
    peer.send(association, b"echo")
    assert peer.await_messages(1) == [b"echo"]


def test_the_queue_of_a_goroutine_is_kept_at_a_restart(run, peer, port, aside, obedient):
    first, association = run(obedient, "--finish-within", 0.2), peer.connect(port)
    sent = [b"store %d" % number for number in range(500)]
    for each in sent:
        peer.send(association, each)
    peer.await_messages(len(sent))
    first.stop()
    run(obedient)
    peer.send(association, b"the end")
    peer.await_last(b"the end")
    assert set(sent) <= set(aside.in_doubt())


@pytest.mark.parametrize("for_ever", ["yes", ""], ids=["for ever", "with a timeout"])
def test_a_goroutine_that_waits_finishes_no_message_of_another(run, peer, port, aside, obedient, monkeypatch, for_ever):
    monkeypatch.setenv("OBEDIENT_WAITS_FOR_EVER", for_ever)
    program, association = run(obedient, *BY_REST, "--drain-for", 0.5, "--finish-within", 0.1), peer.connect(port)
    peer.send(association, b"second reader")
    peer.await_messages(1)
    peer.send(association, b"hold")
    program.await_saying("holding")
    peer.send(association, b"echo")
    peer.await_messages(2)
    for_ever or program.await_saying("timeout", len(program.said("timeout")) + 2)
    program.stop()
    assert b"hold" in aside.payloads()


@pytest.mark.parametrize("way", ["follow", "close"])
@pytest.mark.parametrize("then", ["hold", "end"])
def test_a_goroutine_that_leaves_its_socket_is_at_work_until_it_ends(run, peer, port, aside, obedient, way, then):
    drain_for = 0.5 if then == "hold" else TIMEOUT_S
    program = run(obedient, *BY_REST, "--drain-for", drain_for, "--finish-within", 0.1)
    message = f"last: {way} {then}".encode()
    peer.send(peer.connect(port), message)
    program.await_saying("left")
    program.stop()
    assert aside.payloads() == ([message] if then == "hold" else [])
