"""The pair keeps a copy of each read in a ring, and an export says what that covers."""

import json
import shutil
import time

import pytest
from lab import eventually
from test_commits import ECHO, answers_of_a_successor
from test_reads import diameter

BRIEFLY = "--retain-for", 0.1, "--retain-bytes", 0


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
    (line,) = [each for each in aside.command("export").splitlines() if b"second".hex() in each]
    aside.command("import", input=aside.command("export", "--name", json.loads(line)["name"]))
    aside.command("feed", "--all")
    peer.await_last(b"second")


def test_copies_expire_while_the_program_lives_and_stay_when_it_ends(lab, run, peer, port, aside):
    first, association = run(ECHO % "", *BRIEFLY), peer.connect(port)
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
    run(ECHO % "", *BRIEFLY).await_turn()
    lab.start(primary)
    lab.await_protection()
    peer.send(association, b"outlived")
    peer.await_messages(3)
    eventually(lambda: b"outlived" not in aside.retained())
    assert (aside.retained(), aside.items()) == ([b"last"], [])


def exchange(peer, association, *payloads):
    for each in payloads:
        peer.send(association, each)
    peer.await_last(payloads[-1])


def test_by_default_no_copy_without_a_receipt_expires_and_each_is_in_doubt_once_its_program_ends(
    run, peer, port, aside
):
    began = int(time.time())
    program = run(ECHO % "if message == b'held': continue", "--retain-for", 0.1)
    exchange(peer, peer.connect(port), b"held", b"answered")
    time.sleep(2.5)
    assert (aside.retained(), aside.in_doubt()) == ([b"held", b"answered"], [])
    program.stop()
    assert aside.in_doubt() == [b"held", b"answered"]
    window = aside.window()
    assert began <= window["from"] <= window["to"] - 2
    assert (window["left_without_receipt"], window["whole"], window["messages"]) == (0, True, 2)


def test_copies_with_a_receipt_are_not_in_doubt(run, peer, port, aside):
    program = run(ECHO % "", "--finished-by", "rest")
    exchange(peer, peer.connect(port), b"done")
    program.stop()
    assert (aside.retained(), aside.in_doubt()) == ([b"done"], [])


def test_the_ring_keeps_its_latest_bytes_and_the_export_counts_the_others(run, peer, port, aside):
    program, association = run(ECHO % "", "--retain-for", 0, "--retain-bytes", "1KiB"), peer.connect(port)
    exchange(peer, association, b"first", b"second")
    left_at = int(time.time())
    time.sleep(1.1)
    latest = [b"%060d" % number for number in range(20)]
    exchange(peer, association, *latest)
    eventually(lambda: aside.window()["left_without_receipt"] >= 2)
    program.stop()
    kept, window = aside.in_doubt(), aside.window()
    assert 5 <= len(kept) <= 20 and kept == latest[-len(kept) :]
    assert window["left_without_receipt"] == 22 - len(kept) and window["from"] > left_at


@pytest.mark.parametrize("contract, left", [((), 3), (("--finished-by", "rest"), 0)], ids=["none", "rest"])
def test_without_copies_the_export_still_counts_the_reads_that_had_no_receipt(run, peer, port, aside, contract, left):
    program = run(ECHO % "", "--retain-for", 0, *contract)
    exchange(peer, peer.connect(port), b"1", b"2", b"3")
    time.sleep(2.5)
    program.stop()
    assert (aside.retained(), aside.window()["left_without_receipt"]) == ([], left)


def test_under_answer_a_message_without_a_key_has_a_copy_in_spite_of_retain_for_0(run, peer, port, aside):
    program = run(ECHO % "", "--retain-for", 0, "--answer-key", "4:4")
    exchange(peer, peer.connect(port), b"has a key", b"none")
    time.sleep(2.5)
    program.crash()
    assert aside.in_doubt() == [b"none"]


def test_an_export_with_nothing_in_doubt_is_empty(run, peer, port, aside):
    program = run(ECHO % "", "--finished-by", "rest")
    exchange(peer, peer.connect(port), b"1", b"2", b"3")
    program.stop()
    assert aside.command("export") == ""


def test_an_open_diameter_request_outlasts_its_retained_copy(run, peer, port, aside):
    text = """
ours = listening().accept()[0]
held = ours.recv(100)
while message := ours.recv(100): ours.send(message[:4] + bytes(1) + message[5:])
"""
    program, association = run(text, "--replay", "diameter", *BRIEFLY), peer.connect(port)
    for number in range(10_000):
        peer.send(association, diameter(0x80, number))
    peer.await_messages(9_999)
    eventually(lambda: aside.retained() == [])
    program.kill()
    run(text.replace("held = ours.recv(100)", ""), "--replay", "diameter")
    assert peer.await_messages(10_000)[-1] == diameter(0, 0)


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
