"""In Python an event is the program's once it has been taken from its batch, and every other event comes again."""

import asyncio
import contextlib
import pickle
import queue
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import hitless
import pytest
import test_interruptions
import test_spool
from rig import TIMEOUT_S

application = test_interruptions.application
received = test_spool.received
Interrupt = test_interruptions.Interrupt
PAYLOADS = [b"%d" % number for number in range(100)]


def payloads(events):
    return [each.payload for each in events if isinstance(each, hitless.Message)]


def send_as_one_batch(peer):
    """One commit's sends leave in one packet, and are delivered in one write."""
    peer.client.commit([hitless.Message(peer.association, each) for each in PAYLOADS], timeout=TIMEOUT_S)
    time.sleep(0.1)


def take_the_rest(client, had=()):
    events, deadline = [], time.monotonic() + TIMEOUT_S
    while PAYLOADS[-1] not in [*had, *payloads(events)]:
        assert time.monotonic() < deadline
        events += client.receive(0.1)
    assert not any(each.maybe_seen for each in events)
    assert client.receive(0) == []
    return [*had, *payloads(events)]


def raise_in_the_loop(client, had):
    with contextlib.suppress(Interrupt):
        for event in client.receive(TIMEOUT_S):
            had.append(event.payload)
            raise Interrupt


def break_off_the_loop(client, had):
    for event in client.receive(TIMEOUT_S):
        had.append(event.payload)
        break


def close_a_generator(client, had):
    def events():
        while True:
            yield from client.receive(TIMEOUT_S)

    had.append(next(events()).payload)


def take_by_index(client, had):
    had.append(client.receive(TIMEOUT_S)[0].payload)


def take_a_slice(client, had):
    had += payloads(client.receive(TIMEOUT_S)[:2])


def take_within_a_limit(client, had):
    client.receive(TIMEOUT_S)
    [event] = client.receive(limit=1)
    had.append(event.payload)


def time_out_a_task(client, had):
    async def serve():
        for event in client.receive(TIMEOUT_S):
            had.append(event.payload)
            await asyncio.Event().wait()

    async def wait():
        task = asyncio.create_task(serve())
        await asyncio.sleep(0)
        with contextlib.suppress(asyncio.TimeoutError):
            await asyncio.wait_for(task, 0.001)

    asyncio.run(wait())


def fail_in_a_thread(client, had):
    def serve():
        for event in client.receive(TIMEOUT_S):
            had.append(event.payload)
            raise Interrupt

    with ThreadPoolExecutor() as pool:
        assert pool.submit(serve).exception()


def drop_it(client, had):
    client.receive(TIMEOUT_S)


def glance_at_it(client, had):
    batch = client.receive(TIMEOUT_S)
    assert batch and len(batch) > 0 and batch != [] and None not in batch and "Message" in repr(batch)
    enumerate(batch)


def keep_it_in_a_traceback(client, had):
    with pytest.raises(Interrupt) as kept:
        batch = client.receive(TIMEOUT_S)
        raise Interrupt(batch)
    assert kept.value.args


def lose_it_in_a_task(client, had):
    async def fail():
        raise Interrupt(client.receive(TIMEOUT_S))

    async def gather():
        await asyncio.gather(fail(), return_exceptions=True)

    asyncio.run(gather())


@pytest.mark.parametrize(
    "step",
    [
        raise_in_the_loop,
        break_off_the_loop,
        close_a_generator,
        take_by_index,
        take_a_slice,
        take_within_a_limit,
        time_out_a_task,
        fail_in_a_thread,
        drop_it,
        glance_at_it,
        keep_it_in_a_traceback,
        lose_it_in_a_task,
    ],
)
def test_just_the_events_that_were_not_taken_come_again(peer, application, step):
    send_as_one_batch(peer)
    had = []
    for _ in range(20):
        step(application.client, had)
    assert take_the_rest(application.client, had) == PAYLOADS


@pytest.mark.parametrize(
    "take",
    [list, lambda batch: batch[:], lambda batch: batch + [], lambda batch: pickle.loads(pickle.dumps(batch))],
    ids=["list", "slice", "sum", "pickle"],
)
def test_a_copy_takes_every_event(peer, application, take):
    send_as_one_batch(peer)
    had = payloads(take(application.client.receive(TIMEOUT_S)))
    application.client.commit()
    assert take_the_rest(application.client, had) == PAYLOADS


def test_a_second_loop_over_a_batch_has_all_of_it(peer, application):
    send_as_one_batch(peer)
    batch = application.client.receive(TIMEOUT_S)
    assert any(isinstance(event, hitless.Message) for event in batch)
    assert payloads(batch) == payloads(reversed(batch))[::-1] == PAYLOADS[: len(batch)]


def test_batches_that_are_queued_for_another_thread_give_each_event_once(peer, application):
    batches, had = queue.Queue(4), []

    def consume():
        for batch in iter(batches.get, None):
            had.extend(payloads(batch))

    consumer = threading.Thread(target=consume)
    consumer.start()
    for payload in PAYLOADS:
        peer.send(payload)
    deadline = time.monotonic() + TIMEOUT_S
    while len(had) < len(PAYLOADS) and time.monotonic() < deadline:
        batches.put(application.client.receive(0.01))
    batches.put(None)
    consumer.join()
    assert had == PAYLOADS


def test_a_program_that_never_takes_an_event_is_warned_once(peer, application, caplog):
    peer.send(b"ignored")
    for _ in range(300):
        application.client.receive(TIMEOUT_S)
    assert ["takes none" in each.getMessage() for each in caplog.records] == [True]


def test_a_closed_client_gives_no_more_of_what_was_not_taken(peer, application):
    peer.send(b"the successor's")
    application.client.receive(TIMEOUT_S)
    application.client.close()
    with pytest.raises(ValueError, match="closed"):
        application.client.receive(0)


@pytest.mark.parametrize("in_another_thread", [False, True])
def test_a_commit_is_refused_until_every_event_is_taken(peer, application, in_another_thread):
    def commit():
        with ThreadPoolExecutor(1) as other:
            return other.submit(client.commit).result() if in_another_thread else client.commit()

    client = application.client
    peer.send(b"first")
    batch = client.receive(TIMEOUT_S)
    with pytest.raises(hitless.InvalidRequest, match="1 events that are not taken"):
        commit()
    assert payloads(batch) == [b"first"]
    commit()


def test_the_sends_of_a_commit_may_take_the_events(peer, application):
    peer.send(b"echo")
    application.client.commit(application.client.receive(TIMEOUT_S))
    assert peer.next(hitless.Message).payload == b"echo"


def test_the_successor_gets_every_event_that_was_not_taken(near, peer, attach, application):
    send_as_one_batch(peer)
    had = []
    for _ in range(5):
        break_off_the_loop(application.client, had)
    application.client.finish(TIMEOUT_S)
    application.client.close()
    successor = attach(near.socket)
    while (message := successor.next(hitless.Message)).payload in had:
        assert message.maybe_seen
    assert message.payload == PAYLOADS[len(had)]


def test_progress_may_be_committed_inside_the_loop_and_leaves_the_rest(near, peer, attach):
    first = attach(near.socket, per_association=True)
    first.next(hitless.Up)
    send_as_one_batch(peer)
    for event in first.client.receive(TIMEOUT_S):
        first.client.commit_progress([hitless.Progress(event.association, event.sequence)])
        break
    first.client.finish(TIMEOUT_S)
    assert take_the_rest(first.client) == PAYLOADS[1:]
    first.client.close()
    assert attach(near.socket, per_association=True).next(hitless.Message).payload == PAYLOADS[1]


@pytest.mark.parametrize("error", [hitless.NotOwner, hitless.StateLost, hitless.InvalidRequest])
def test_a_refused_commit_costs_no_event(peer, application, monkeypatch, error):
    [status] = [status for status, each in hitless.client._ERRORS.items() if each is error]
    monkeypatch.setattr(hitless.native, "commit_progress", lambda *_: status)
    peer.send(b"first")
    with pytest.raises(error):
        print(application.client.receive(TIMEOUT_S), application.client.commit_progress([]))
    assert payloads(application.client.receive(0)) == [b"first"]


# It is paused until a twin has come and gone, so its next batch has the end of one ownership and the start of another.
OWNER_AGAIN = """
import sys, hitless
client = hitless.Client("app", [sys.argv[1]], per_association=True)
while not any([isinstance(event, hitless.Up) for event in client.receive()]):
    pass
print("owner", flush=True)
sys.stdin.readline()
while "Resumed" not in repr(batch := client.receive()):
    list(batch)
for request in (
    lambda: client.commit_progress([], checkpoint=b"stale"),
    lambda: client.commit(checkpoint=b"stale"),
    lambda: client.send(hitless.Message(1, b"stale")),
    lambda: client.abort(1),
):
    try:
        request()
    except hitless.NotOwner:
        print("not owner")
list(batch)
client.await_acceptance(client.commit())
"""


def test_nothing_is_asked_for_an_ownership_whose_resumed_is_not_taken(near, peer, attach):
    command = [sys.executable, "-c", OWNER_AGAIN, near.socket]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as first:
        try:
            assert first.stdout.readline() == "owner\n"
            first.send_signal(signal.SIGSTOP)
            twin = attach(near.socket)
            twin.next(hitless.Resumed)
            twin.client.close()
            first.send_signal(signal.SIGCONT)
            assert first.communicate("\n", timeout=TIMEOUT_S)[0] == "not owner\n" * 4
            assert first.returncode == 0
        finally:
            first.kill()


@pytest.mark.parametrize("receives_meanwhile", [False, True])
def test_a_spool_is_not_released_beyond_what_was_taken(near, attach, received, receives_meanwhile):
    owner = attach(near.socket)
    owner.next(hitless.Spooled)
    client, events = owner.client, []
    while batch := client.read_spool(TIMEOUT_S):
        if receives_meanwhile:
            list(client.receive(0))
        with pytest.raises(hitless.InvalidRequest, match="read_spool"):
            client.release_spool(TIMEOUT_S)
        events.append(batch[0])
    client.release_spool(TIMEOUT_S)
    assert payloads(events) == payloads(received)
