"""What `hitless exec` still promises where no design can know more. docs/concepts/failures.md has the proofs."""

import os
import signal
import time

import pytest
from lab import TIMEOUT_S, eventually
from test_commits import ECHO, answers_of_a_successor
from test_long_answers import SLOW_ANSWER


def pause(process):
    os.kill(process, signal.SIGSTOP)
    eventually(lambda: ") T " in open(f"/proc/{process}/stat").read())


def test_without_a_contract_a_request_that_was_put_by_is_kept_and_not_given_again(run, peer, port, aside):
    first, association = run(ECHO % "say('read'); select.select([ours], [], [], 100)"), peer.connect(port)
    peer.send(association, b"request")
    first.await_saying("read")
    first.stop()
    assert answers_of_a_successor(run, peer, association) == []
    assert b"request" in aside.in_doubt() and "See --finished-by" in first.log()


def test_a_kill_loses_nothing_that_a_program_with_a_mapping_was_offered(run, peer, port, aside, tmp_path):
    (tmp_path / "ledger").write_bytes(bytes(100))
    text = f"""
import ctypes, mmap
ledger, door = mmap.mmap(os.open("{tmp_path}/ledger", os.O_RDWR), 100), listening()
links = [door.accept()[0] for _ in range(10)]
for _ in range(1000): len(select.select(links, [], [])[0]) == len(links) or time.sleep(0.01)
say_unfenced("offered")
time.sleep(100)
"""
    first, messages = run(text), [b"%d" % number for number in range(10)]
    for association, message in zip([peer.connect(port) for _ in messages], messages):
        peer.send(association, message)
    first.await_saying("offered")
    first.kill()
    run("door = listening(kind=socket.SOCK_SEQPACKET)\nwhile True: door.sendto(*door.recvfrom(100))")
    eventually(lambda: sorted(peer.got() + aside.payloads()) == messages)


@pytest.mark.parametrize("loop", [False, True], ids=["thread", "loop"])
def test_without_a_contract_a_hole_in_a_long_signaling_answer_is_reported(run, peer, port, aside, loop):
    first = run(SLOW_ANSWER % loop, "--replay", "m3ua")
    peer.send(peer.connect(port), b"request")
    first.await_saying("sent", 10)
    first.stop()
    assert "If that was an answer, its end is lost" in first.log() and b"request" in aside.in_doubt()


def test_without_a_contract_a_long_stall_hides_no_hole_in_an_answer_with_slow_parts(run, peer, port):
    text = ECHO % "while True: ours.send(b'part'); select.select([ours], [], [], 0.25)"
    first = run(text, "--finish-within", 4)
    peer.send(peer.connect(port), b"request")
    peer.await_messages(1)
    first.terminate()
    eventually(lambda: "Handing over" in first.log())
    time.sleep(3.7)
    first.send_signal(signal.SIGSTOP)
    time.sleep(6)
    first.send_signal(signal.SIGCONT)
    first.wait(TIMEOUT_S)
    assert "Shutting the association down" in first.log() or "If that was an answer, its end is lost" in first.log()


@pytest.mark.parametrize("options", [[], ["--fence-every-send"]], ids=["default", "fenced"])
def test_a_send_dies_with_the_sidecar_only_if_nobody_can_know_that_it_has_returned(run, peer, port, options):
    text = """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
ours = listening().accept()[0]
ours.send(b"first")
say("ready")
signal.sigwait([signal.SIGUSR1])
ours.send(b"second")
say_unfenced("returned"); print("known", flush=True)
time.sleep(100)
"""
    first, association = run(text, *options), peer.connect(port)
    first.await_saying("ready")
    pause(first.pid)
    os.kill(first.child(), signal.SIGUSR1)
    time.sleep(0.5)
    first.kill()
    answers = answers_of_a_successor(run, peer, association)
    assert (answers, first.said("known"), len(first.said("returned"))) == ([b"first"], [], 0 if options else 1)


def test_what_a_twin_that_wakes_stores_behind_its_successor_was_set_aside_and_not_given_again(
    run, peer, port, aside, tmp_path
):
    text = f"""
ours, ledger = listening().accept()[0], open("{tmp_path}/ledger", "ab", 0)
while message := ours.recv(100):
    os.write(1, b"begun\\n")
    message == b"first " and signal.raise_signal(signal.SIGSTOP)
    ledger.write(message); ours.send(message)
"""
    first, association = run(text), peer.connect(port)
    peer.send(association, b"first ")
    eventually(lambda: ") T " in open(f"/proc/{first.child()}/stat").read())
    pause(first.pid)
    run(text)
    peer.send(association, b"second ")
    peer.await_last(b"second ")
    assert aside.await_payloads(1) == [b"first "]
    os.kill(first.child(), signal.SIGCONT)
    eventually(lambda: ") S " in open(f"/proc/{first.child()}/stat").read())
    assert (tmp_path / "ledger").read_bytes() == b"second first "
