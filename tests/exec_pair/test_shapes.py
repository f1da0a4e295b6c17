"""Programs of many shapes, each ended in many ways. Only the peer's record and the program's own store judge.

Each message must be stored once, or else be recoverable from the pair, and must not be answered twice.
"""

import collections
import os
import signal

import hitless
import pytest
from lab import TIMEOUT_S, eventually

HALF, LAST = 60, 999

# The first program stalls in its store from the message 40 on, wherever that store is. Signals make it end by itself.
PRELUDE = """
import queue, subprocess
ledger, stall, jobs = open(LEDGER, "ab", 0), os.pipe()[0], queue.SimpleQueue()
def number(message): return int.from_bytes(message[16:20], "big")
def store(message): IS_FIRST and number(message) >= 40 and os.read(stall, 1); ledger.write(b"%d\\n" % number(message))
def answer(message): ours.send(message[:4] + b"\\x40" + message[5:])
def thread(work): threading.Thread(target=work, daemon=True).start()
def serve(*steps, source=None):
    while message := source() if source else ours.recv(100):
        for step in steps: step(message)
def workers(count, *steps):
    for _ in range(count): thread(lambda: serve(*steps, source=jobs.get))
def put_by(message): IS_FIRST and number(message) >= 40 or store(message)
def fail(*_): raise ValueError
signal.signal(signal.SIGUSR1, fail); signal.signal(signal.SIGUSR2, lambda *_: os._exit(0))
door = listening()
ours = door.accept()[0]
"""
BATCHES = """
while select.select([ours], [], []):
    batch = []
    try:
        while message := ours.recv(100, socket.MSG_DONTWAIT): batch.append(message); answer(message)
    except BlockingIOError: pass
    for message in batch: store(message)
"""
PIPE = """
source, sink = os.pipe()
if os.fork() == 0:
    import ctypes; ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # PR_SET_PDEATHSIG
    os.close(sink); os.close(ours.detach()); os.close(door.detach())
    serve(store, source=lambda: os.read(source, 20)); os._exit(0)
serve(lambda message: os.write(sink, message), answer)
"""
CHILD = """
if os.fork() == 0:
    import ctypes; ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # PR_SET_PDEATHSIG
    serve(store, answer); os._exit(0)
ours.close(); os.read(stall, 1)
"""
HEARTBEATS = """
def beat():
    while True: ours.send(bytes(20)); time.sleep(0.1)
thread(beat); serve(put_by)
"""
SHAPES = {
    "stores, then answers": "serve(store, answer)",
    "answers, then stores": "serve(answer, store)",
    "never answers": "serve(store)",
    "answers a batch, then stores it": BATCHES,
    "answers, and stores from a queue": "workers(1, store); serve(jobs.put, answer)",
    "answers late, from a pool": "workers(4, store, answer); serve(jobs.put)",
    "stores through a pipe to a child": PIPE,
    "serves in a child": CHILD,
    "sends heartbeats on a timer, and never answers": HEARTBEATS,
    "answers, and keeps it in memory": "serve(answer, put_by)",
    "sends a heartbeat in place of the answer": "serve(lambda _: ours.send(bytes(20)), put_by)",
}


def end_by(number):
    return lambda program, start_successor: (program.send_signal(number), program.wait(TIMEOUT_S), start_successor())


def kill_the_program(program, start_successor):
    program.crash()
    start_successor()


def depose(program, start_successor):
    program.send_signal(signal.SIGSTOP)
    start_successor().await_turn()
    program.send_signal(signal.SIGCONT)


def cut_the_power(program, start_successor):
    """Both stand still, and no connection is closed."""
    for each in program.child(), program.pid:
        os.kill(each, signal.SIGSTOP)
    start_successor()


ENDS = {
    "planned restart": end_by(signal.SIGTERM),
    "exception": end_by(signal.SIGUSR1),
    "exit": end_by(signal.SIGUSR2),
    "kill of the program": kill_the_program,
    "kill of the sidecar": end_by(signal.SIGKILL),
    "deposition": depose,
    "power cut": cut_the_power,
}


def request(number):
    return bytes.fromhex("01000014 c000010f 00000003") + number.to_bytes(4, "big") * 2


def numbers(messages):
    return [int.from_bytes(each[16:20], "big") for each in messages if any(each)]


def repeats(items):
    return [each for each, count in collections.Counter(items).items() if count > 1]


def check_cell(run, peer, port, aside, ledger, shape, end, protocol):
    def start(is_first=False):
        text = f"LEDGER, IS_FIRST = '{ledger}', {is_first}" + PRELUDE + SHAPES[shape]
        return run(text, "--replay", protocol, "--finish-within", 0.2, "--stop-within", 0.5)

    def stored():
        return [int(each) for each in ledger.read_bytes().split()]

    ledger.touch()
    first, association = start(is_first=True), peer.connect(port)
    for number in range(HALF):
        peer.send(association, request(number))
    eventually(lambda: len(stored()) == 40)
    end(first, start)
    for number in *range(HALF, 2 * HALF), LAST:
        peer.send(association, request(number))
    eventually(lambda: {*range(HALF, 2 * HALF), LAST} <= set(stored()))

    recoverable = numbers(aside.payloads() + aside.retained())
    assert set(range(HALF)) - set(stored()) - set(recoverable) == set()
    assert (repeats(stored()), repeats(numbers(peer.got())), peer.of(hitless.Down)) == ([], [], [])


@pytest.mark.parametrize("end", ENDS)
@pytest.mark.parametrize("shape", SHAPES)
def test_each_message_is_done_once_or_recoverable(run, peer, port, aside, tmp_path, shape, end):
    check_cell(run, peer, port, aside, tmp_path / "ledger", shape, ENDS[end], "none")
