"""Programs of many shapes, each ended in many ways. Only the peer's record and the program's own store judge.

Each message must be stored once, or else be recoverable from the pair, and must not be answered twice. Under a
contract that the program keeps, exactly those that are not stored must be set aside.
"""

import collections
import os
import re
import signal
import time

import hitless
import pytest
from lab import BY_CALL, BY_REST, TIMEOUT_S, eventually

HALF, LAST = 60, 999

# The first program stalls in its store from the message 40 on, wherever that store is. Signals make it end by itself.
# Each message is passed around with the number of its read behind it.
PRELUDE = """
import ctypes, queue, subprocess
ledger, stall, jobs = open(LEDGER, "ab", 0), os.pipe()[0], queue.SimpleQueue()
def number(message): return int.from_bytes(message[16:20], "big")
def store(message): IS_FIRST and number(message) >= 40 and os.read(stall, 1); ledger.write(b"%d\\n" % number(message))
def answer(message): ours.send(message[:4] + b"\\x40" + message[5:20])
def finish(message): CALLS and done(int.from_bytes(message[20:], "big"))
def receive(flags=0): return (message := ours.recv(100, flags)) and message + last_read().to_bytes(8, "big")
def thread(work): threading.Thread(target=work, daemon=True).start()
def serve(*steps, source=receive):
    while message := source():
        for step in steps: step(message)
def workers(count, *steps):
    for _ in range(count): thread(lambda: serve(*steps, source=jobs.get))
def put_by(message): IS_FIRST and number(message) >= 40 or (store(message), finish(message))
def fail(*_): raise ValueError
signal.signal(signal.SIGUSR1, fail); signal.signal(signal.SIGUSR2, lambda *_: os._exit(0))
door = listening()
ours = door.accept()[0]
"""
BATCHES = """
while select.select([ours], [], []):
    batch = []
    try:
        while message := receive(socket.MSG_DONTWAIT): batch.append(message); answer(message)
    except BlockingIOError: pass
    for message in batch: store(message); finish(message)
"""
PIPE = """
source, sink = os.pipe()
if os.fork() == 0:
    import ctypes; ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # PR_SET_PDEATHSIG
    os.close(sink); os.close(ours.detach()); os.close(door.detach())
    serve(store, finish, source=lambda: os.read(source, 28)); os._exit(0)
serve(lambda message: os.write(sink, message), answer)
"""
CHILD = """
if os.fork() == 0:
    import ctypes; ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # PR_SET_PDEATHSIG
    serve(store, answer, finish); os._exit(0)
ours.close(); os.read(stall, 1)
"""
HEARTBEATS = """
def beat():
    while True: ours.send(bytes(20)); time.sleep(0.1)
thread(beat); serve(put_by)
"""
SHAPES = {
    "stores, then answers": "serve(store, answer, finish)",
    "answers, then stores": "serve(answer, store, finish)",
    "never answers": "serve(store, finish)",
    "answers a batch, then stores it": BATCHES,
    "answers, and stores from a queue": "workers(1, store, finish); serve(jobs.put, answer)",
    "answers late, from a pool": "workers(4, store, answer, finish); serve(jobs.put)",
    "stores through a pipe to a child": PIPE,
    "serves in a child": CHILD,
    "sends heartbeats on a timer, and never answers": HEARTBEATS,
    "answers, and keeps it in memory": "serve(answer, put_by)",
    "sends a heartbeat in place of the answer": "serve(lambda _: ours.send(bytes(20)), put_by)",
}
CONTRACTS = {None: (), "rest": BY_REST, "answer": ("--answer-key", "12:8"), "call": BY_CALL}
IN_TURN = {"stores, then answers", "serves in a child"}
KEEPERS = {
    None: set(),
    "rest": {*IN_TURN, "answers, then stores", "never answers", "answers a batch, then stores it"},
    "answer": {*IN_TURN, "answers late, from a pool"},
    "call": set(SHAPES),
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


def counter(file, name):
    return int(re.search(rf"^hitless_exec_{name}\{{.* (\d+)$", file.read_text(), re.MULTILINE)[1])


def check_cell(run, peer, port, aside, ledger, shape, end, protocol, contract=None):
    def start(is_first=False):
        text = f"LEDGER, IS_FIRST, CALLS = '{ledger}', {is_first}, {contract == 'call'}" + PRELUDE + SHAPES[shape]
        times = "--drain-for", 0.1, "--finish-within", 0.2, "--stop-within", 0.5
        return run(text, "--replay", protocol, *times, *CONTRACTS[contract], "--counters", counters)

    def stored():
        return [int(each) for each in ledger.read_bytes().split()]

    def await_receipts():
        """Until then a message that is done cannot be told from one that is not."""
        eventually(lambda: len(stored()) == 40)
        eventually(lambda: counter(counters, "messages_read_total") == 40 and counter(counters, "reads_open") == 0)

    counters, is_kept = ledger.with_name("counters"), shape in KEEPERS[contract]
    ledger.touch()
    first, association = start(is_first=True), peer.connect(port)
    for number in range(HALF):
        if number == 40 and is_kept:
            await_receipts()
        peer.send(association, request(number))
    time.sleep(0.05 * is_kept)  # for the program to get to its stall
    eventually(lambda: len(stored()) == 40)
    end(first, start)
    for number in *range(HALF, 2 * HALF), LAST:
        peer.send(association, request(number))
    eventually(lambda: {*range(HALF, 2 * HALF), LAST} <= set(stored()))

    has_no_receipts = (protocol, contract) == ("none", None)
    recoverable = numbers(aside.in_doubt() if has_no_receipts else aside.payloads() + aside.retained())
    assert set(range(HALF)) - set(stored()) - set(recoverable) == set()
    assert (repeats(stored()), repeats(numbers(peer.got())), peer.of(hitless.Down)) == ([], [], [])
    if is_kept:
        assert sorted(numbers(aside.in_doubt())) == sorted(numbers(aside.payloads()))
        assert sorted(numbers(aside.payloads())) == sorted(set(range(HALF)) - set(stored()))
    if is_kept and contract == "answer":
        eventually(lambda: sorted(numbers(peer.got())) == sorted(stored()))


@pytest.mark.parametrize("end", ENDS)
@pytest.mark.parametrize("shape", SHAPES)
def test_each_message_is_done_once_or_recoverable(run, peer, port, aside, tmp_path, shape, end):
    check_cell(run, peer, port, aside, tmp_path / "ledger", shape, ENDS[end], "none")
