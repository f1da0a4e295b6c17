"""A message that a program holds in its memory when it ends is not lost, wherever it holds it."""

import time

import pytest
from lab import BY_CALL, BY_ECHO, BY_REST, TIMEOUT_S, eventually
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
PROGRAMS = {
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
def test_each_message_is_answered_once_or_in_doubt(run, peer, port, aside, program):
    first, association = run(PROGRAMS[program]), peer.connect(port)
    sent = [(b"%d" % number).ljust(200) for number in range(300)]
    for each in sent:
        peer.send(association, each)
        time.sleep(0.002)
    first.crash()
    answers = [each for each in answers_of_a_successor(run, peer, association) if each != b"-1"]
    assert len(answers) == len(set(answers))
    assert set(sent) - set(answers) <= set(aside.in_doubt())


def test_a_server_has_nothing_set_aside_of_a_peer_that_it_owes_nothing(run, peer, port, aside):
    text = """
door = listening(kind=socket.SOCK_SEQPACKET)
while True:
    message, sender = door.recvfrom(100)
    select.select([door], [], [], 0.002)
    message == b"held" or (door.sendto(message, sender), done(last_read()))
"""
    first, owed, served = run(text, *BY_CALL, "--drain-for", 0.1), peer.connect(port), peer.connect(port)
    peer.send(owed, b"held")
    for number in range(40):
        peer.send(served, b"%d" % number)
        peer.await_messages(number + 1)
    first.stop()
    run(text, *BY_CALL).await_turn()
    peer.send(served, b"the end")
    peer.await_last(b"the end")
    assert aside.payloads() == [b"held"]


def test_none_is_set_aside_of_threads_that_always_sleep_over_a_message(run, peer, port, aside):
    text = """
def serve(ours):
    while message := ours.recv(100):
        time.sleep(%s)
        ours.send(message)
door = listening()
while True: threading.Thread(target=serve, args=[door.accept()[0]]).start()
"""
    first, links = run(text % 0.02, *BY_ECHO), [peer.connect(port) for _ in range(3)]
    sent = [b"%d" % number for number in range(900)]
    for number, each in enumerate(sent):
        peer.send(links[number % 3], each)
    peer.await_messages(150)
    first.crash()
    run(text % 0, *BY_ECHO)
    assert (sorted(peer.await_messages(len(sent))), aside.payloads()) == (sorted(sent), [])


@pytest.mark.parametrize("target", ["ours", "links[links.index(ours) - 1]"], ids=["server", "relay"])
def test_threads_that_never_rest_have_nothing_set_aside_but_what_they_passed_over(run, peer, port, aside, target):
    text = f"""
def serve(ours):
    while message := ours.recv(100):
        int(message) % 100 == 99 or ({target}.send(message), done(last_read()))
door = listening()
links = [door.accept()[0] for _ in range(3)]
for each in links: threading.Thread(target=serve, args=[each]).start()
time.sleep(100)
"""
    first, links = run(SPINNER + text, *BY_CALL, "--drain-for", 0.1), [peer.connect(port) for _ in range(3)]
    sent = [b"%d" % number for number in range(1250)]
    for number, each in enumerate(sent):
        peer.send(links[number % 3], each)
        if number == 50:
            peer.await_messages(51)
    passed_over = sent[99::100]
    peer.await_messages(len(sent) - len(passed_over))
    first.stop()
    run(text, *BY_CALL)
    for each in links:
        peer.send(each, b"-2")
    eventually(lambda: peer.got().count(b"-2") == 3 and set(passed_over) <= set(aside.payloads()))
    assert sorted(aside.payloads()) == sorted(passed_over)


def test_what_was_put_by_for_long_and_then_answered_is_not_set_aside(run, peer, port, aside):
    first, association = run(TIMERS % "1.3", *BY_ECHO), peer.connect(port)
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
    run(text, *BY_REST).wait(TIMEOUT_S)
    assert answers_of_a_successor(run, peer, association) == [b"one", b"two"]
    assert b"second" in aside.payloads()


def test_a_one_way_program_has_nothing_set_aside_once_it_rests(run, peer, port, aside):
    first, association = run(ECHO % "say('read'); continue", "--one-way"), peer.connect(port)
    peer.send(association, b"news")
    first.await_saying("read")
    first.stop()
    assert answers_of_a_successor(run, peer, association) == []
    assert aside.payloads() == []


def test_a_program_that_only_listens_has_each_read_kept_and_is_told_of_the_contracts(run, peer, port, aside):
    program = run(ECHO.replace("2000", "20000") % "message[0] and say('read all'); continue")
    association = peer.connect(port)
    for _ in range(1100):
        peer.send(association, bytes(20000))
    peer.send(association, b"the end")
    program.await_saying("read all")
    eventually(lambda: "See --finished-by" in program.log())
    program.crash()
    run(ECHO % "").await_turn()
    assert len(aside.retained()) == 1101
