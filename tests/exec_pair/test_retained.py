"""The pair keeps a copy of each read, so that no wrong guess about a finished message destroys it."""

import shutil
import time

from lab import eventually
from test_commits import ECHO, answers_of_a_successor
from test_reads import diameter


def test_a_request_whose_read_a_late_answer_follows_can_be_recovered(run, peer, port, aside):
    text = """
ours = listening().accept()[0]
while message := ours.recv(100):
    message.isdigit() or say("held")
    message == b"first" or ours.send(b"first" if message == b"second" else message)
"""
    first, association = run(text), peer.connect(port)
    for number in range(40):
        peer.send(association, b"%d" % number)
        peer.await_messages(number + 1)
    for count, each in enumerate([b"first", b"second"], 1):
        peer.send(association, each)
        first.await_saying("held", count)
    for number in range(40, 50):
        peer.send(association, b"%d" % number)
        peer.await_last(b"%d" % number)
    first.crash()
    assert b"second" not in answers_of_a_successor(run, peer, association)
    (line,) = [each for each in aside.command("export", "--retained").splitlines() if b"second".hex() in each]
    aside.command("import", input=line + "\n")
    aside.command("feed", "--all")
    peer.await_last(b"second")


def test_copies_expire_while_the_program_lives_and_stay_when_it_ends(lab, run, peer, port, aside):
    first, association = run(ECHO % "", "--retain-for", 0.1), peer.connect(port)
    peer.send(association, b"outlived")
    peer.await_messages(1)
    eventually(lambda: aside.retained() == [])
    first.stop()

    second = run(ECHO % "")
    peer.send(association, b"last")
    peer.await_messages(2)
    second.stop()
    lab.kill(primary := lab.primary())
    shutil.rmtree(lab.folder / primary / "state")
    run(ECHO % "", "--retain-for", 0.1).await_turn()
    lab.start(primary)
    lab.await_protection()
    peer.send(association, b"outlived")
    peer.await_messages(3)
    eventually(lambda: b"outlived" not in aside.retained())
    assert (aside.retained(), aside.items()) == ([b"last"], [])


def test_no_copy_expires_while_an_answer_is_owed(run, peer, port, aside):
    run(ECHO % "if message == b'held': continue", "--retain-for", 0.1)
    association = peer.connect(port)
    for each in b"held", b"answered":
        peer.send(association, each)
    peer.await_messages(1)
    time.sleep(2.5)
    assert aside.retained() == [b"held", b"answered"]


def test_an_open_diameter_request_outlasts_its_retained_copy(run, peer, port, aside):
    text = """
ours = listening().accept()[0]
held = ours.recv(100)
while message := ours.recv(100): ours.send(message[:4] + bytes(1) + message[5:])
"""
    program, association = run(text, "--replay", "diameter", "--retain-for", 0.1), peer.connect(port)
    for number in range(10_000):
        peer.send(association, diameter(0x80, number))
    peer.await_messages(9_999)
    eventually(lambda: aside.retained() == [])
    program.kill()
    run(text, "--replay", "diameter").await_turn()
    assert aside.await_payloads(1) == [diameter(0x80, 0)]


def test_a_drop_spares_the_copies_of_the_program_at_work(run, peer, port, aside):
    first, association = run(ECHO % ""), peer.connect(port)
    peer.send(association, b"earlier")
    peer.await_messages(1)
    first.stop()
    answers_of_a_successor(run, peer, association)
    assert aside.retained() == [b"earlier", b"the end"]
    aside.command("drop", "--retained")
    assert aside.retained() == [b"the end"]


def test_a_drop_takes_the_copies_of_a_program_that_has_no_successor(run, peer, port, aside):
    program = run(ECHO % "")
    peer.send(peer.connect(port), b"last")
    peer.await_messages(1)
    program.stop()
    aside.command("drop", "--retained")
    assert aside.retained() == []


def test_a_drop_after_a_switchover_takes_the_copies_of_a_program_whose_successor_is_idle(lab, run, peer, port, aside):
    first = run(ECHO % "")
    peer.send(peer.connect(port), b"last")
    peer.await_messages(1)
    first.stop()
    run(ECHO % "").await_turn()
    lab.await_protection()
    lab.command(former := lab.primary(), "switchover")
    eventually(lambda: lab.primary() != former)
    aside.command("drop", "--retained")
    assert aside.retained() == []
