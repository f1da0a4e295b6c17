"""What a request, or the end of an instance, may do to events that the program has not dealt with."""

import contextlib
import signal
import subprocess
import sys
import time

import hitless
import pytest
from hitless import Message, Progress
from rig import TIMEOUT_S, Gateway

_EXITS_UNCLOSED = """
import ctypes, os, sys, hitless
client = hitless.Client("app", [sys.argv[1]], per_association=True)
messages = []
while not messages:
    messages = [event for event in client.receive() if isinstance(event, hitless.Message)]
os.write(1, messages[0].payload)
client.finish()
ctypes.CDLL(None).exit(int(sys.argv[2]))
"""


def await_workers(count, *clients):
    deadline, seen = time.monotonic() + TIMEOUT_S, {}
    while [seen.get(client) for client in clients] != [count] * len(clients):
        assert time.monotonic() < deadline
        for client in clients:
            seen |= {client: event.workers for event in client.receive(0.01) if isinstance(event, hitless.Resumed)}


@pytest.mark.parametrize("call", ["send", "commit", "commit_progress"])
def test_a_request_that_waits_for_room_ends_with_its_generation(near, dialler, attach, call):
    """A signal's handler runs amid the wait, as another thread might."""
    client = attach(near.socket, worker=True).client
    await_workers(1, client)
    dialler.dial()
    message = Message(client.receive(TIMEOUT_S)[0].association, bytes(1 << 20))
    dialler.gateway.signal(signal.SIGSTOP)  # Otherwise it may take more after a retransmission.
    with pytest.raises(hitless.QueueFull):
        for _ in range(100):
            client.commit([message] * 4, timeout=1)

    def change_the_workers(*_):
        with hitless.Client("app", [near.socket], worker=True):
            await_workers(2, client)
        await_workers(1, client)

    arguments = {"send": [message], "commit": [[message]], "commit_progress": [[], [message]]}[call]
    signal.signal(signal.SIGALRM, change_the_workers)
    signal.setitimer(signal.ITIMER_REAL, 1)
    with pytest.raises(hitless.NotOwner):
        getattr(client, call)(*arguments, timeout=TIMEOUT_S)


def test_progress_leaves_an_answer_that_is_not_taken(dialler, folder, attach):
    dialler.client.close()
    first = attach(folder / "dialler/application.sock", per_association=True)
    first.next(hitless.Resumed)
    first.client.listen(3000, context=77)
    assert len(first.client.receive(TIMEOUT_S)) == 1
    first.client.commit_progress([])
    first.client.finish(TIMEOUT_S)
    first.client.close()
    assert attach(folder / "dialler/application.sock").next(hitless.Answered).context == 77


def test_a_commit_overrides_a_change_that_is_not_taken(near, attach):
    one, other = (attach(near.socket, worker=True).client for _ in range(2))
    await_workers(2, one, other)
    other.commit(changes={(0, b"both"): b"old", (0, b"one"): b"old"})
    batch = one.receive(TIMEOUT_S)
    one.commit_progress([], changes={(0, b"both"): b"new"})
    assert list(batch) == [hitless.TableChanged({(0, b"one"): b"old"})]


@pytest.mark.parametrize("end", ["finish", "exit 0 after finish", "exit 1 after finish", "close", "error after finish"])
def test_only_an_end_without_finish_counts_towards_max_deliveries(folder, attach, end):
    listener = 'listener = [{ port = 7, application = "app" }]'
    dial = 'dial = [{ addresses = ["127.0.0.1"], port = 7, application = "app", redial_after_ms = 50 }]'
    with contextlib.ExitStack() as gateways:
        gateways.callback((near := Gateway(folder, "near", "127.0.0.1", listener, "max_deliveries = 2,")).kill)
        gateways.callback((far := Gateway(folder, "far", "127.0.0.2", dial)).kill)
        peer = attach(far.socket)
        link = peer.next(hitless.Up).association
        peer.client.commit([Message(link, b"first"), Message(link, b"second")])
        payloads = []
        for _ in range(3):
            if end.startswith("exit"):
                command = [sys.executable, "-c", _EXITS_UNCLOSED, near.socket, end.split()[1]]
                payloads.append(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
                continue
            instance = attach(near.socket, per_association=True)
            payloads.append((message := instance.next(Message)).payload)
            instance.client.await_acceptance(instance.client.commit_progress([Progress(message.association)]))
            with contextlib.suppress(KeyError), instance.client:
                if end != "close":
                    instance.client.finish(TIMEOUT_S)
                if end == "error after finish":
                    raise KeyError
    assert payloads == [b"first", b"first", b"first" if end in ("finish", "exit 0 after finish") else b"second"]
