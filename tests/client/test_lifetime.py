"""A Python client among threads, forks and the garbage collector."""

import multiprocessing
import subprocess
import sys
import time

import hitless
from rig import TIMEOUT_S

_CLOSES_WHILE_ANOTHER_THREAD_WAITS = """
import contextlib, sys, threading, time, hitless

def listen(client):
    with contextlib.suppress(ValueError):  # "the client is closed"
        while True:
            list(client.receive())

for _ in range(10):
    with hitless.Client("app", [sys.argv[1]]) as client:
        listener = threading.Thread(target=listen, args=[client])
        listener.start()
        time.sleep(0.05)
    listener.join()
"""


def test_it_can_be_closed_while_another_thread_receives(near):
    command = [sys.executable, "-B", "-c", _CLOSES_WHILE_ANOTHER_THREAD_WAITS, near.socket]
    assert subprocess.run(command, timeout=TIMEOUT_S).returncode == 0


def test_one_that_is_dropped_gives_up_the_mailbox(near, attach):
    client = hitless.Client("app", [near.socket])
    while not any(isinstance(event, hitless.Resumed) for event in client.receive()):
        pass
    del client
    attach(near.socket).next(hitless.Resumed)


def test_a_child_that_never_uses_it_does_not_make_the_library_spin(near, attach):
    attach(near.socket).next(hitless.Resumed)
    child = multiprocessing.get_context("fork").Process(target=time.sleep, args=[TIMEOUT_S])
    child.start()
    try:
        near.kill()
        before = time.process_time()
        time.sleep(1)
        assert time.process_time() - before < 0.3
    finally:
        child.kill()
