"""No signal, exception or exit consumes what a Python application has not had."""

import contextlib
import ctypes
import heapq
import pickle
import runpy
import select
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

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
            patch.setattr(hitless.events, "from_native", raise_interrupt)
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


def test_a_batch_that_an_exception_destroys_in_the_caller_comes_again_flagged(peer, application):
    peer.send(b"first")
    for _ in range(10):
        with pytest.raises(ZeroDivisionError):
            print(application.client.receive(TIMEOUT_S), 1 / 0)
    assert [(each.payload, each.maybe_seen) for each in application.client.receive(0)] == [(b"first", True)]


def interrupt_on_entry(client):
    def process(batch):
        raise Interrupt

    process(client.receive(TIMEOUT_S))


def interrupt_after_a_glance(client):
    if batch := client.receive(TIMEOUT_S):
        numbered = enumerate(batch)  # noqa: F841
        raise Interrupt


def interrupt_after_a_count(client):
    batch = client.receive(TIMEOUT_S)
    if len(batch) > 0:
        raise Interrupt


@pytest.mark.parametrize("step", [interrupt_on_entry, interrupt_after_a_glance, interrupt_after_a_count])
def test_an_unread_batch_that_goes_with_a_traceback_comes_again_flagged(peer, application, step):
    peer.send(b"first")
    for _ in range(5):
        with contextlib.suppress(Interrupt):
            step(application.client)
        with pytest.raises(hitless.InvalidRequest):
            application.client.commit()
    assert [(each.payload, each.maybe_seen) for each in application.client.receive(0)] == [(b"first", True)]


@pytest.mark.parametrize("take", [list, lambda batch: batch[0], lambda batch: batch.pop(), lambda batch: [] + batch])
def test_an_exception_after_an_event_was_taken_repeats_nothing(peer, application, take):
    def process(batch):
        take(batch)
        raise Interrupt

    peer.send(b"once")
    with contextlib.suppress(Interrupt):
        process(application.client.receive())
    assert application.client.receive(0) == []


def test_a_program_that_keeps_a_traceback_and_ignores_its_batches_gets_on(peer, application):
    with pytest.raises(Interrupt) as kept:  # noqa: F841
        raise Interrupt
    peer.send(b"ignored")
    application.client.receive()
    for _ in range(16):
        application.client.receive(0)
    assert application.client.receive(0) == []


def test_a_program_that_keeps_a_traceback_and_only_counts_its_batches_counts_once(peer, application):
    with pytest.raises(Interrupt) as kept:  # noqa: F841
        raise Interrupt
    peer.send(b"counted")
    counts = len(application.client.receive()), len(application.client.receive(0))
    assert counts == (1, 0)


def test_a_program_that_keeps_a_traceback_may_drop_or_test_or_print_a_batch_and_commit(peer, application):
    with pytest.raises(Interrupt) as kept:  # noqa: F841
        raise Interrupt
    client = application.client
    peer.send(b"dropped")
    client.receive()
    client.commit()
    peer.send(b"tested")
    if client.receive():
        client.commit()
    peer.send(b"printed")
    print(client.receive())
    assert client.receive(0) == []


def test_a_program_that_keeps_a_traceback_and_counts_a_batch_in_a_variable_counts_once(peer, application):
    def count(timeout):
        batch = application.client.receive(timeout)
        return len(batch)

    with pytest.raises(Interrupt) as kept:  # noqa: F841
        raise Interrupt
    peer.send(b"counted")
    assert (count(None), count(0)) == (1, 0)


def test_a_program_that_keeps_a_traceback_and_deletes_a_counted_batch_counts_once(peer, application):
    with pytest.raises(Interrupt) as kept:  # noqa: F841
        raise Interrupt
    peer.send(b"counted")
    batch = application.client.receive()
    count = len(batch)
    del batch
    assert (count, application.client.receive(0)) == (1, [])


@pytest.mark.xfail(strict=True, reason="journal/bug-interrupted-receive.md")
def test_a_program_under_a_debugger_that_deletes_a_counted_batch_counts_once(peer, application):
    debuggers_stack = [sys._getframe()]  # noqa: F841
    peer.send(b"counted")
    batch = application.client.receive()
    count = len(batch)
    del batch
    assert (count, application.client.receive(0)) == (1, [])


@pytest.mark.parametrize("in_a_generator", [False, True])
def test_a_batch_comes_again_that_goes_with_a_traceback_beside_an_older_one(peer, application, in_a_generator):
    def process(batch):
        raise Interrupt

    def attempt():
        with pytest.raises(Interrupt) as kept:  # noqa: F841
            raise Interrupt
        try:
            process(application.client.receive())
        except Interrupt:
            pass

    def generator():
        with pytest.raises(Interrupt) as kept:  # noqa: F841
            raise Interrupt
        try:
            process(application.client.receive())
        except Interrupt:
            pass
        yield

    peer.send(b"first")
    next(generator()) if in_a_generator else attempt()
    assert [(each.payload, each.maybe_seen) for each in application.client.receive(0)] == [(b"first", True)]


def test_a_batch_comes_again_that_a_finally_drops(peer, application):
    peer.send(b"first")
    with pytest.raises(Interrupt):
        try:
            batch = application.client.receive()
            raise Interrupt
        finally:
            del batch
    assert [(each.payload, each.maybe_seen) for each in application.client.receive(0)] == [(b"first", True)]


def test_a_batch_comes_again_that_goes_with_an_exception_which_was_returned(peer, application):
    def process(batch):
        raise Interrupt

    def attempt(batch):
        try:
            process(batch)
        except Interrupt as error:
            return error

    peer.send(b"first")
    attempt(application.client.receive())
    assert [(each.payload, each.maybe_seen) for each in application.client.receive(0)] == [(b"first", True)]


def test_another_python_is_refused_before_it_can_attach(monkeypatch):
    monkeypatch.setattr(sys.implementation, "name", "pypy")
    with pytest.raises(ImportError, match="CPython"):
        runpy.run_path(hitless.native.__file__)


@pytest.mark.parametrize("loop", [iter, reversed, enumerate])
def test_an_exception_in_a_loop_repeats_nothing(peer, application, loop):
    peer.send(b"once")
    with pytest.raises(Interrupt):
        for _ in loop(application.client.receive()):
            raise Interrupt
    assert application.client.receive(0) == []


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


def test_a_program_that_ignores_its_batches_gets_on(peer, application):
    peer.send(b"ignored")
    application.client.receive()
    for _ in range(3):
        application.client.receive(0)
    assert application.client.receive(0) == []


def test_no_batch_comes_again_that_was_kept_or_looked_at(peer, application):
    kept = []
    for use in (
        kept.append,
        bool,
        list,
        repr,
        pickle.dumps,
        lambda batch: batch[0],
        lambda batch: [] + batch,
        lambda batch: [] == batch,
        lambda batch: batch * 1,
        lambda batch: batch.count(None),
        lambda batch: batch.sort(key=repr),
        lambda batch: batch.pop(),
        lambda batch: batch.clear(),
    ):
        peer.send(b"once")
        use(application.client.receive())
        assert application.client.receive(0) == []
    assert [each.payload for each in kept[0]] == [b"once"]


def test_two_batches_that_are_added_do_not_come_again(peer, application):
    peer.send(b"one")
    events = application.client.receive()
    peer.send(b"two")
    events = events + application.client.receive()
    assert [each.payload for each in events] == [b"one", b"two"]
    assert application.client.receive(0) == []


def test_a_batch_that_only_c_code_has_read_does_not_come_again(peer, application):
    peer.send(b"once")
    heapq.heappop(application.client.receive())
    assert application.client.receive(0) == []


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
    for event in list.__iter__(batch):
        interrupt_if_deposed(event)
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


def _in_another_thread(call):
    with ThreadPoolExecutor(1) as other:
        other.submit(call).result()


def _lose_a_batch(fetch, meanwhile):
    def fail():
        meanwhile()
        raise Interrupt

    with pytest.raises(Interrupt):
        print(fetch(TIMEOUT_S), fail())


@pytest.mark.parametrize("run", [_in_another_thread, lambda call: call()], ids=["another", "same"])
def test_receive_does_not_take_a_batch_of_the_spool_for_read(near, attach, received, run):  # noqa: F811
    application = attach(near.socket)
    application.next(hitless.Spooled)
    client, events = application.client, []
    _lose_a_batch(client.read_spool, lambda: run(lambda: client.receive(0)))
    with pytest.raises(hitless.InvalidRequest):
        client.release_spool(TIMEOUT_S)
    while batch := client.read_spool(TIMEOUT_S):
        events += batch
    assert [each.payload for each in events[1:]] == [each.payload for each in received]


def test_a_commit_in_another_thread_does_not_take_a_batch_for_received(peer, application):
    peer.send(b"first")
    _lose_a_batch(application.client.receive, lambda: _in_another_thread(application.client.commit))
    with pytest.raises(hitless.InvalidRequest):
        _in_another_thread(application.client.commit)
    assert application.next(hitless.Message).payload == b"first"
    _in_another_thread(application.client.commit)


def _commit_no_progress(client):
    client.commit_progress([])


def _commit_in_vain(client):
    with pytest.raises(hitless.InvalidRequest):
        client.commit(checkpoint=bytes(1 << 24))


@pytest.mark.parametrize("call", [_commit_no_progress, _commit_in_vain])
def test_a_commit_that_does_not_consume_a_batch_does_not_take_it_for_received(near, peer, attach, call):
    application = attach(near.socket, auto_commit=False, per_association=call is _commit_no_progress)
    application.next(hitless.Up)
    peer.send(b"first")
    _lose_a_batch(application.client.receive, lambda: call(application.client))
    assert [(each.payload, each.maybe_seen) for each in application.client.receive(0)] == [(b"first", True)]


def test_a_batch_that_was_committed_untouched_does_not_come_again(peer, application):
    peer.send(b"first")
    _lose_a_batch(application.client.receive, application.client.commit)
    assert application.client.receive(0) == []


def _refuse(monkeypatch, call, error):
    [status] = [status for status, each in hitless.client._ERRORS.items() if each is error]
    monkeypatch.setattr(hitless.native, call, lambda *_: status)


@pytest.mark.parametrize("deposed", [False, True])
def test_only_a_commit_that_is_refused_for_good_does_not_repeat_the_batch(peer, application, monkeypatch, deposed):
    """An owner is refused so if it is a worker, and names another's association."""
    peer.send(b"first")
    _refuse(monkeypatch, "commit", hitless.NotOwner)
    if deposed:
        _refuse(monkeypatch, "send", hitless.NotOwner)  # Its Deposed has not been fetched yet.
    with pytest.raises(hitless.NotOwner):
        print(application.client.receive(TIMEOUT_S), application.client.commit())
    assert [each.payload for each in application.client.receive(0)] == ([] if deposed else [b"first"])


def test_a_release_that_is_refused_for_good_does_not_repeat_the_batch(
    near, attach, received, monkeypatch
):  # noqa: F811
    application = attach(near.socket)
    application.next(hitless.Spooled)
    _refuse(monkeypatch, "release_spool", hitless.NoSpool)
    with pytest.raises(hitless.NoSpool):
        print(application.client.read_spool(TIMEOUT_S), application.client.release_spool())
    assert not application.client._spooled.may_have_events()  # That would keep fileno() readable.


def test_progress_that_a_lost_state_has_refused_for_good_does_not_repeat_the_batch(near, peer, attach, monkeypatch):
    application = attach(near.socket, auto_commit=False, per_association=True)
    application.next(hitless.Up)
    peer.send(b"first")
    client = application.client
    _refuse(monkeypatch, "await_acceptance", hitless.StateLost)
    with pytest.raises(hitless.StateLost):
        print(client.receive(TIMEOUT_S), client.await_acceptance(client.commit_progress([])))
    assert client.receive(0) == []


@pytest.mark.xfail(strict=True, reason="journal/bug-progress-takes-a-batch.md")
def test_a_batch_that_the_end_of_a_tenure_destroys_untouched_comes_again(peer, application, monkeypatch):
    peer.send(b"first")
    for call in "commit", "send":
        _refuse(monkeypatch, call, hitless.NotOwner)
    with pytest.raises(hitless.NotOwner):
        print(application.client.receive(TIMEOUT_S), application.client.commit())
    assert [each.payload for each in application.client.receive(0)] == [b"first"]
