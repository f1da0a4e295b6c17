"""A message that a program holds in its memory when it ends is set aside, wherever it holds it."""

import time

import pytest
from lab import TIMEOUT_S, eventually
from test_commits import ECHO, answers_of_a_successor

WORKERS = """
import queue
jobs = queue.SimpleQueue()
def work():
    while message := jobs.get():
        time.sleep(0.02)
        %s
for _ in range(4): threading.Thread(target=work).start()
ours = listening().accept()[0]
while True: jobs.put(ours.recv(2000))
"""
TIMERS = """
import heapq
ours, timers = listening().accept()[0], []
while True:
    if select.select([ours], [], [], max(min(timers[0][0] - time.monotonic(), 1), 0) if timers else 1)[0]:
        number = int(message := ours.recv(2000))
        heapq.heappush(timers, (time.monotonic() + (%s), message))
    while timers and timers[0][0] <= time.monotonic():
        ours.send(heapq.heappop(timers)[1])
"""
SPINNER = """
parent = os.getpid()
if os.fork() == 0:
    os.nice(19)
    while os.getppid() == parent: pass
    os._exit(0)
"""
# After its first 40 it keeps 8 requests open, and reads one for each that it answers.
WINDOW = """
ours, held = listening().accept()[0], []
while message := ours.recv(2000):
    held.append(message)
    if int(message) < 40 or len(held) == 8:
        ours.send(held.pop(held.index(min(held, key=lambda each: int(each) * 37 % 100))))
"""
# It answers at once, but for two messages. The answer to the first directly follows its read of the second.
FIRST_LATE_ANSWER = """
ours, held = listening().accept()[0], None
while message := ours.recv(2000):
    if int(message) in (280, 285): message, held = held, message
    message and ours.send(message)
"""
PROGRAMS = {
    "a first late answer": FIRST_LATE_ANSWER,
    "a first late answer and no rest": SPINNER + FIRST_LATE_ANSWER,
    "sleeping workers": WORKERS % "ours.send(message)",
    "workers that write more than they read": WORKERS % "[ours.send(each) for each in [b'-1'] * 9 + [message]]",
    "a timer for each": TIMERS % "0.2",
    "uneven timers": TIMERS % "number * 37 % 100 / 300",
    "a timer for some": TIMERS % "0.3 * (number % 10 == 0)",
    "a few far slower than the rest": TIMERS % "0.8 if number % 25 == 24 else 0.02",
    "a fixed number open and no rest": SPINNER + WINDOW,
    "one put by": TIMERS % "100 * (number == 5)",
    "one put by and no rest": SPINNER + TIMERS % "100 * (number == 5)",
}


@pytest.mark.parametrize("program", PROGRAMS)
def test_each_message_is_answered_once_or_set_aside(run, peer, port, aside, program):
    """The load is enough that the early messages must leave the receive window."""
    first, association = run(PROGRAMS[program]), peer.connect(port)
    sent = [(b"%d" % number).ljust(200) for number in range(300)]
    for each in sent:
        peer.send(association, each)
        time.sleep(0.002)
    first.crash()
    answers = [each for each in answers_of_a_successor(run, peer, association) if each != b"-1"]
    assert len(answers) == len(set(answers))
    listed = aside.payloads()
    print(len(sent) - len(answers), "unanswered,", len(listed), "set aside")
    assert set(sent) - set(answers) <= set(listed)


def test_a_write_to_a_peer_that_is_owed_one_may_pass_on_another_peers_message(run, peer, port, aside):
    text = """
door = listening(kind=socket.SOCK_SEQPACKET)
while True:
    message, sender = door.recvfrom(100)
    if message == b"held": owed = sender
    else: door.sendto(message, owed if message == b"pass on" else sender)
"""
    first, owed, served = run(text), peer.connect(port), peer.connect(port)
    for number in range(40):
        peer.send(served, b"%d" % number)
        peer.await_messages(number + 1)
    for each in b"held", b"behind it":
        peer.send(owed, each)
    peer.await_last(b"behind it")
    peer.send(served, b"pass on")
    peer.await_last(b"pass on")
    first.stop()
    run(text).await_turn()
    eventually(lambda: b"held" in aside.payloads())


def test_few_are_set_aside_of_threads_that_always_sleep_over_a_message(run, peer, port, aside):
    text = """
def serve(ours):
    while message := ours.recv(100):
        time.sleep(%s)
        ours.send(message)
door = listening()
while True: threading.Thread(target=serve, args=[door.accept()[0]]).start()
"""
    first, links = run(text % 0.02), [peer.connect(port) for _ in range(3)]
    sent = [b"%d" % number for number in range(900)]
    for number, each in enumerate(sent):
        peer.send(links[number % 3], each)
    peer.await_messages(150)
    first.crash()
    run(text % 0)
    eventually(lambda: set(peer.got() + aside.payloads()) == set(sent))
    print(len(aside.payloads()), "set aside")
    assert len(aside.payloads()) < 50


def m3ua_data(number):
    return bytes.fromhex("01000101000000140210000c") + b"%8d" % number


def test_an_m3ua_relay_that_never_rests_has_only_what_it_ignored_set_aside(run, peer, port, aside):
    text = """
def serve(ours):
    while message := ours.recv(100):
        int(message[12:]) % 100 == 99 or links[links.index(ours) - 1].send(message)
door = listening()
links = [door.accept()[0] for _ in range(3)]
for each in links: threading.Thread(target=serve, args=[each]).start()
time.sleep(100)
"""
    first, links = run(SPINNER + text, "--replay", "m3ua"), [peer.connect(port) for _ in range(3)]
    sent = [m3ua_data(number) for number in range(1250)]
    for number, each in enumerate(sent):
        peer.send(links[number % 3], each)
    ignored = sent[99::100]
    peer.await_messages(len(sent) - len(ignored))
    first.stop()
    successor = run(text, "--replay", "m3ua")
    for each in links:
        peer.send(each, m3ua_data(-2))
    eventually(lambda: peer.got().count(m3ua_data(-2)) == 3 and set(ignored) <= set(aside.payloads()))
    assert sorted(aside.payloads()) == ignored
    assert "Any that it held are lost" not in successor.log()


def test_a_message_that_threads_have_swapped_is_reported_as_maybe_lost(run, peer, port):
    text = """
door = listening()
ours = door.accept()[0]
for _ in range(20): ours.send(ours.recv(100))
first = ours.recv(100)
def swap():
    held = ours.recv(100)
    ours.send(first)
    while True: ours.send(ours.recv(100))
threading.Thread(target=swap).start()
time.sleep(100)
"""
    first, association = run(text), peer.connect(port)
    for number in range(30):
        peer.send(association, b"%d" % number)
    peer.await_messages(29)
    first.crash()
    successor = run(ECHO % "")
    eventually(lambda: ": 1 of its predecessor's reads" in successor.log())


def test_a_later_heartbeat_does_not_pass_for_the_answer_to_what_is_put_by(run, peer, port, aside):
    text = """
ours = listening().accept()[0]
threading.Thread(target=lambda: [ours.recv(100), say("holds"), ours.recv(100)]).start()
while True:
    ours.send(b"heartbeat")
    time.sleep(0.4)
"""
    first, association = run(text), peer.connect(port)
    peer.await_messages(1)
    peer.send(association, b"held")
    first.await_saying("holds")
    peer.await_messages(len(peer.got()) + 2)
    first.crash()
    run(ECHO % "").await_turn()
    eventually(lambda: aside.payloads() == [b"held"])


def test_a_successor_says_that_a_heartbeat_may_have_passed_for_an_answer(run, peer, port):
    first, association = run(ECHO % "message = b'heartbeat'"), peer.connect(port)
    peer.send(association, b"held")
    peer.await_last(b"heartbeat")
    first.crash()
    successor = run(ECHO % "")
    eventually(lambda: "showed no sign of holding a message" in successor.log())


def test_what_was_put_by_for_long_and_then_answered_is_not_set_aside(run, peer, port, aside):
    first, association = run(TIMERS % "1.3"), peer.connect(port)
    peer.send(association, b"0")
    peer.await_messages(1)
    first.stop()
    assert answers_of_a_successor(run, peer, association) == [b"0"]
    assert aside.payloads() == []


def test_an_exit_sets_aside_the_queue_of_a_program_that_has_written_as_much_as_it_has_read(run, peer, port, aside):
    text = """
ours = listening().accept()[0]
first, second = ours.recv(100), ours.recv(100)
ours.send(b"one"); ours.send(b"two")
os._exit(0)
"""
    idle, association = run("door = listening(); time.sleep(100)"), peer.connect(port)
    for each in b"first", b"second":
        peer.client.await_acceptance(peer.send(association, each))
    idle.stop()
    run(text).wait(TIMEOUT_S)
    assert answers_of_a_successor(run, peer, association) == [b"one", b"two"]
    assert b"second" in aside.payloads()


def test_a_one_way_program_has_nothing_set_aside_once_it_rests(run, peer, port, aside):
    first, association = run(ECHO % "say('read'); continue", "--one-way"), peer.connect(port)
    peer.send(association, b"news")
    first.await_saying("read")
    first.stop()
    assert answers_of_a_successor(run, peer, association) == []
    assert aside.payloads() == []


def test_a_program_that_only_listens_is_served_beyond_what_can_be_kept_and_that_is_said(run, peer, port):
    program = run(ECHO.replace("2000", "20000") % "message[0] and say('read all'); continue")
    association = peer.connect(port)
    for _ in range(1100):
        peer.send(association, bytes(20000))
    peer.send(association, b"the end")
    program.await_saying("read all")
    eventually(lambda: "more messages unanswered than can be kept" in program.log())
    program.crash()
    successor = run(ECHO % "")
    eventually(lambda: "Any that it held are lost" in successor.log())
