"""Open bugs: `hitless exec` sets aside what should need no operator. docs/known-issues.md describes them.

Each test first demands that nothing is lost, which must hold today.
"""

import contextlib
import signal
import time

import hitless
import pytest
from lab import TIMEOUT_S, Program, eventually
from test_commits import ECHO, answers_of_a_successor
from test_long_answers import SLOW_ANSWER
from test_reads import answers_after


@pytest.mark.xfail(shows="the peer gets no answer")
def test_a_planned_restart_answers_a_request_that_an_event_loop_has_put_by(run, peer, port, aside):
    answers = answers_after(run, peer, port, "select.select([ours], [], [], 100)", Program.stop)
    assert (answers or aside.await_payloads(1)) == [b"request"]
    assert answers == [b"request"], "the peer gets no answer"


@pytest.mark.xfail(shows="it would be done twice")
def test_a_planned_restart_sets_nothing_aside_for_a_timer_of_the_runtime(run, peer, port, aside):
    """One of Erlang's schedulers does that by chance."""
    first, association = run(ECHO % "ours.send(message); time.sleep(100)"), peer.connect(port)
    peer.send(association, b"answered")
    peer.await_messages(1)
    first.stop()
    assert answers_of_a_successor(run, peer, association) == [b"answered"]
    assert aside.payloads() == [], "it would be done twice"


@pytest.mark.xfail(shows="a whole batch is set aside")
def test_a_kill_sets_aside_at_most_three_messages_of_a_program_with_a_mapping(run, peer, port, aside, tmp_path):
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
    assert len(aside.payloads()) <= 3, "a whole batch is set aside"


@pytest.mark.xfail(shows="the answer has a hole")
@pytest.mark.parametrize("loop", [False, True], ids=["thread", "loop"])
def test_a_fast_peer_sees_no_hole_in_a_long_signaling_answer(run, peer, port, loop):
    first, association = run(SLOW_ANSWER % loop, "--replay", "m3ua"), peer.connect(port)
    peer.send(association, b"request")
    first.await_saying("sent", 10)
    first.stop()
    run(SLOW_ANSWER % loop)
    with contextlib.suppress(hitless.NoAssociation):
        peer.send(association, b"again")
    eventually(lambda: peer.of(hitless.Down) or b"-1" in peer.got())
    got = [int(each) for each in peer.got()]
    assert got == list(range(len(got))), "the answer has a hole"


@pytest.mark.xfail(shows="the answer has a hole")
def test_a_long_stall_leaves_no_hole_in_an_answer_with_slow_parts(run, peer, port):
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
    is_shut_down = "Shutting the association down" in first.log()
    assert is_shut_down or "If that was an answer, its end is lost" in first.log()
    assert is_shut_down, "the answer has a hole"
