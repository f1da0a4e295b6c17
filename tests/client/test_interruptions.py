"""No signal, exception or exit consumes what a Python application has not had."""

import ctypes
import select
import signal
import subprocess
import sys
import threading

import hitless
import pytest
from rig import TIMEOUT_S
from test_spool import received  # noqa: F401


class Interrupt(Exception):
    pass


@pytest.fixture
def interrupt(monkeypatch):
    """Runs a call during which a signal's handler raises, just after the library has handed over some events."""

    def run(call):
        def raise_interrupt(*_):
            raise Interrupt

        with monkeypatch.context() as patch, pytest.raises(Interrupt):
            patch.setattr(hitless.events, "all_from_native", raise_interrupt)
            call()

    return run


@pytest.fixture
def application(near, peer, attach):
    application = attach(near.socket)
    application.next(hitless.Up)
    return application


def test_a_signal_during_the_wait_loses_no_message(peer, application):
    def raise_interrupt(*_):
        raise Interrupt

    def signal_and_send():
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        peer.send(b"one")

    before = signal.signal(signal.SIGUSR1, raise_interrupt)
    with pytest.raises(Interrupt):
        threading.Timer(0.02, signal_and_send).start()
        application.client.receive()
    signal.signal(signal.SIGUSR1, before)
    assert application.next(hitless.Message).payload == b"one"


def interrupt_at_the_return(call):
    def raise_at_the_return(frame, event, result):
        del result  # A signal's handler is not given it, so its traceback does not keep it.
        if event == "return" and frame.f_code is call.__code__:
            raise Interrupt  # This also ends the profiling.

    with pytest.raises(Interrupt):
        sys.setprofile(raise_at_the_return)
        call()


def test_receiving_again_after_a_signal_at_the_return_loses_nothing(peer, application):
    peer.send(b"first")
    interrupt_at_the_return(application.client.receive)
    with pytest.raises(hitless.InvalidRequest):
        application.client.commit()
    peer.send(b"second")
    assert application.next(hitless.Message).payload == b"first"


def test_four_signals_in_a_row_at_the_return_lose_nothing(peer, application):
    peer.send(b"first")
    for _ in range(4):
        interrupt_at_the_return(application.client.receive)
    peer.send(b"second")
    assert application.next(hitless.Message).payload == b"first"


def test_a_storm_of_real_signals_neither_loses_nor_repeats(peer, application):
    """Python runs a handler after a call with `**arguments`, before the caller has stored the result."""
    armed, payloads, expected = False, [], [b"%d" % number for number in range(2000)]

    def raise_if_armed(*_):
        nonlocal armed
        if armed:
            armed = False
            raise Interrupt

    def receive(**arguments):
        return application.client.receive(**arguments)

    for payload in expected:
        peer.send(payload)
    before = signal.signal(signal.SIGALRM, raise_if_armed)
    signal.setitimer(signal.ITIMER_REAL, 0.0001, 0.000137)
    try:
        while expected[-1] not in payloads[-1:]:
            try:
                armed = True
                batch = receive(**{"timeout": TIMEOUT_S, "limit": 1})
                armed = False
            except Interrupt:
                continue
            payloads += [each.payload for each in batch]
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, before)
    assert payloads == expected


def test_a_storm_of_real_signals_in_the_loop_loses_only_the_event_in_hand(peer, application):
    """The loop's variable has each event before a handler can run, so a program that looks at it loses none."""
    armed, event, sequences, last = False, None, {}, b"1999"

    def raise_if_armed(*_):
        nonlocal armed
        if armed:
            armed = False
            raise Interrupt

    for number in range(2000):
        peer.send(b"%d" % number)
    before = signal.signal(signal.SIGALRM, raise_if_armed)
    signal.setitimer(signal.ITIMER_REAL, 0.0001, 0.000137)
    try:
        while last not in sequences:
            try:
                armed = True
                for event in application.client.receive(TIMEOUT_S, limit=4):
                    assert event.payload not in sequences
                    sequences[event.payload] = event.sequence
                armed = False
            except Interrupt:
                if event:
                    sequences[event.payload] = event.sequence
    finally:
        armed = False
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, before)
    assert list(sequences) == [b"%d" % number for number in range(2000)]


@pytest.mark.parametrize("at_the_return", [False, True])
def test_the_descriptor_is_readable_while_a_batch_is_kept(near, peer, attach, interrupt, at_the_return):
    application = attach(near.socket, auto_commit=False)
    application.next(hitless.Up)
    client = application.client
    client.commit()
    descriptor = client.fileno()
    peer.send(b"kept")
    (interrupt_at_the_return if at_the_return else interrupt)(client.receive)
    assert select.select([descriptor], [], [], 0)[0]
    assert [each.payload for each in client.receive(0)] == [b"kept"]
    assert client.receive(0) == []
    assert not select.select([descriptor], [], [], 0.1)[0]


def test_nothing_consumes_the_batch_of_an_interrupted_receive(near, peer, attach, application, interrupt):
    peer.send(b"had")
    application.next(hitless.Message)
    peer.send(b"not had")
    interrupt(application.client.receive)
    with pytest.raises(hitless.InvalidRequest):
        application.client.commit()
    application.client.finish(TIMEOUT_S)
    application.client.close()
    assert attach(near.socket).next(hitless.Message).payload == b"not had"


@pytest.mark.parametrize("broken_off", [False, True])
def test_a_polite_exit_neither_loses_nor_repeats(near, peer, attach, application, broken_off):
    peer.send(b"first")
    for _ in application.client.receive():
        if broken_off:
            break
    else:
        application.client.commit()
    application.client.finish(TIMEOUT_S)
    application.client.close()
    peer.send(b"second")
    assert attach(near.socket).next(hitless.Message).payload == (b"first" if broken_off else b"second")


def stop_before_the_loop(client):
    client.receive()
    client.finish(TIMEOUT_S)


def stop_in_a_loop_over_a_copy(client):
    with pytest.raises(Interrupt):
        try:
            for _ in [each for each in client.receive() if isinstance(each, hitless.Message)]:
                raise Interrupt
        finally:
            client.finish(TIMEOUT_S)


def stop_after_an_inner_loop(client):
    batch = client.receive()
    for _ in batch:
        if sum(isinstance(each, hitless.Message) for each in batch):
            break
    client.finish(TIMEOUT_S)


def break_off_a_loop_over_a_copy(client):
    for _ in [each for each in client.receive() if isinstance(each, hitless.Message)]:
        break
    client.finish(TIMEOUT_S)


def stop_in_the_native_finish(client):
    """It is that of C and C++."""
    client.receive()
    finish = hitless.native._function("finish", ctypes.c_int, ctypes.c_void_p, ctypes.c_int)
    assert finish(client._handle, round(TIMEOUT_S * 1000)) == hitless.native.OK


@pytest.mark.parametrize(
    "stop",
    [
        stop_before_the_loop,
        stop_in_a_loop_over_a_copy,
        stop_after_an_inner_loop,
        break_off_a_loop_over_a_copy,
        stop_in_the_native_finish,
    ],
)
def test_finish_leaves_a_batch_that_may_not_have_been_dealt_with(near, peer, attach, application, stop):
    peer.send(b"first")
    stop(application.client)
    application.client.close()
    peer.send(b"second")
    assert attach(near.socket).next(hitless.Message).payload == b"first"


def test_finish_leaves_the_events_that_are_being_kept(near, peer, attach):
    first = attach(near.socket, per_association=True)
    peer.send(b"kept")
    first.next(hitless.Message)
    first.client.finish(TIMEOUT_S)
    first.client.close()
    peer.send(b"later")
    assert attach(near.socket, per_association=True).next(hitless.Message).payload == b"kept"


def test_an_interrupted_read_of_a_spool_is_neither_lost_nor_released(near, attach, received, interrupt):  # noqa: F811
    application = attach(near.socket)
    application.next(hitless.Spooled)
    interrupt(application.client.read_spool)
    with pytest.raises(hitless.InvalidRequest):
        application.client.release_spool(TIMEOUT_S)
    interrupt_at_the_return(application.client.read_spool)
    application.client.receive(0)
    events = []
    while batch := application.client.read_spool(TIMEOUT_S):
        events += batch
    assert [each.payload for each in events[1:]] == [each.payload for each in received]


# An exception keeps Deposed from it: in `receive`, or on entry to the function that was to read the batch.
DEPOSED = """
import sys, hitless
client, convert = hitless.Client("app", [sys.argv[1]]), hitless.events.from_native
def interrupt_if_deposed(event):
    if isinstance(event, hitless.Deposed):
        hitless.events.from_native = convert
        raise KeyboardInterrupt
    return event
def process(batch):
    for event in batch._shown:
        interrupt_if_deposed(event)
    list(batch)
while not any(isinstance(event, hitless.Resumed) for event in client.receive()):
    pass
if sys.argv[2] == "receive":
    hitless.events.from_native = lambda native: interrupt_if_deposed(convert(native))
print("owner", flush=True)
try:
    while True:
        process(client.receive())
finally:
    try:
        client.finish()
    except hitless.NotOwner:
        print("not owner", flush=True)
"""


@pytest.mark.parametrize("where", ["receive", "process"])
def test_finish_fails_while_an_exception_keeps_the_news_of_a_deposition(near, attach, where):
    command = [sys.executable, "-c", DEPOSED, near.socket, where]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as first:
        try:
            assert first.stdout.readline() == "owner\n"
            first.send_signal(signal.SIGSTOP)
            attach(near.socket).next(hitless.Resumed)
            first.send_signal(signal.SIGCONT)
            assert first.communicate(timeout=TIMEOUT_S)[0] == "not owner\n"
        finally:
            first.kill()
