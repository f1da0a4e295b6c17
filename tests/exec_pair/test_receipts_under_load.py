"""The table of open reads, through faults of the program and the pair under load, and when it is full."""

import collections
import random
import tempfile
import threading
import time
from pathlib import Path

import hitless
import lab as labs
import pytest
from lab import BY_CALL, eventually
from test_under_load import strike

# An event loop that answers each request after up to 0.3 s, so out of their order.
SERVER = """
import heapq, random
door, timers = listening(kind=socket.SOCK_SEQPACKET), []
while True:
    if select.select([door], [], [], max(timers[0][0] - time.monotonic(), 0) if timers else 1)[0]:
        heapq.heappush(timers, (time.monotonic() + random.uniform(0, 0.3), *door.recvfrom(1 << 16)))
    while timers and timers[0][0] <= time.monotonic():
        _, message, sender = heapq.heappop(timers)
        door.sendto(message[:8], sender)
"""
FAULTS = ["stop", "crash", "kill", "takeover", "switchover"] * 2


@pytest.fixture(scope="module")
def lab():
    with tempfile.TemporaryDirectory(prefix="hitless-") as folder, pytest.MonkeyPatch.context() as patch:
        patch.setattr(labs, "_COMMON", labs._COMMON.replace('"app500" }', '"app500", table_memory = 1048576 }', 1))
        own = labs.Lab(Path(folder))
        yield own
        for name in own.processes:
            own.kill(name)


def test_each_request_is_answered_once_through_all_faults(run, peer, port, lab, aside):
    program = run(SERVER, "--answer-key", "0:8")
    links, sent, answers, is_over = [peer.connect(port) for _ in range(10)], [], [], threading.Event()

    def load():
        while not is_over.is_set() or len(answers) < len(sent):
            for link in links * (not is_over.is_set() and len(sent) < len(answers) + 2000):
                sent.append((link, b"%8d" % len(sent)))
                peer.send(link, sent[-1][1].ljust(random.choice([8] * 50 + [40_000])))
            events = peer.client.receive(0.005)
            answers.extend((each.association, each.payload) for each in events if isinstance(each, hitless.Message))

    threading.Thread(target=load, daemon=True).start()
    faults = random.sample(FAULTS, len(FAULTS))
    print(faults)
    for fault in faults:
        enough = len(answers) + 1000
        eventually(lambda: len(answers) > enough)
        strike(lab, fault, program)
        program = program if program.poll() is None and fault != "kill" else run(SERVER, "--answer-key", "0:8")
    is_over.set()
    eventually(lambda: len(answers) >= len(sent))
    time.sleep(0.5)  # for a repeat to show
    answers += [(each.association, each.payload) for each in peer.of(hitless.Message)]
    assert collections.Counter(answers) == collections.Counter(sent)
    assert aside.payloads() == []


@pytest.mark.parametrize("name", ["app500"])
def test_a_full_table_stops_no_program_and_loses_no_read(run, peer, port, aside, name):
    first = run("ours = listening().accept()[0]\nwhile True: ours.send(ours.recv(1 << 16)[:8])", *BY_CALL)
    association, sent = peer.connect(port), [(b"%8d" % number).ljust(50_000) for number in range(100)]
    for each in sent:
        peer.send(association, each)
    assert peer.await_messages(len(sent)) == [each[:8] for each in sent]
    first.crash()
    assert "kept only as copies" in first.log() and sent[-1] in aside.payloads()
    assert set(aside.in_doubt()) == set(sent)
