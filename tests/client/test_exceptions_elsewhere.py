"""An untouched batch comes again though the exception that destroys it has passed a coroutine, a task or a thread."""

import asyncio
import contextlib
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from rig import TIMEOUT_S
from test_interruptions import Interrupt, application  # noqa: F401


async def fail_with_a_cause(client):
    batch = client.receive(TIMEOUT_S)  # noqa: F841
    try:
        raise OSError
    except OSError as error:
        raise Interrupt from error


async def caught(client):
    with contextlib.suppress(Interrupt):
        await fail_with_a_cause(client)


async def caught_by_name(client):
    try:
        await fail_with_a_cause(client)
    except Interrupt as error:  # noqa: F841
        pass


async def hang(client):
    batch = client.receive(TIMEOUT_S)  # noqa: F841
    await asyncio.Event().wait()


async def waited_for(client):
    task = asyncio.create_task(hang(client))
    await asyncio.sleep(0)
    with contextlib.suppress(asyncio.TimeoutError):
        await asyncio.wait_for(task, 0.01)


async def timed_out(client):
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(0.01):
            await hang(client)


async def gathered(client):
    await asyncio.gather(fail_with_a_cause(client), return_exceptions=True)
    await asyncio.sleep(0)


def fail(client):
    batch = client.receive(TIMEOUT_S)  # noqa: F841
    raise Interrupt


async def in_a_thread(client):
    with ThreadPoolExecutor() as pool:
        pool.submit(fail, client)


@pytest.mark.skipif(sys.version_info < (3, 11), reason="An ended call cannot be told from a suspended one.")
@pytest.mark.parametrize("step", [caught, caught_by_name, waited_for, timed_out, gathered, in_a_thread])
def test_an_unread_batch_comes_again_flagged(peer, application, step):  # noqa: F811
    async def serve():
        for _ in range(3):
            await step(application.client)
        return application.client.receive(0)

    peer.send(b"first")
    assert [(each.payload, each.maybe_seen) for each in asyncio.run(serve())] == [(b"first", True)]


def test_a_batch_that_a_waiting_task_holds_does_not_come_again(peer, application):  # noqa: F811
    async def serve():
        task = asyncio.create_task(hang(application.client))
        await asyncio.sleep(0)
        assert application.client.receive(0) == []
        task.cancel()

    peer.send(b"once")
    asyncio.run(serve())


def test_a_batch_that_a_coroutine_only_counts_does_not_come_again(peer, application):  # noqa: F811
    async def count():
        batch = application.client.receive(TIMEOUT_S)
        await asyncio.sleep(0)
        return len(batch)

    async def serve():
        assert await count() == 1
        assert application.client.receive(0) == []

    peer.send(b"once")
    asyncio.run(serve())


def test_a_batch_that_is_kept_beside_an_ended_call_does_not_come_again(peer, application):  # noqa: F811
    def fetch():
        batch = application.client.receive(TIMEOUT_S)
        return batch, sys._getframe()

    peer.send(b"once")
    batch, ended = fetch()
    assert application.client.receive(0) == []
    assert [each.payload for each in batch] == [b"once"]


@pytest.mark.xfail(strict=True, reason="journal/bug-exception-through-a-coroutine.md")
def test_a_batch_that_a_task_loses_comes_again_after_many_were_queued(peer, application):  # noqa: F811
    queue = []
    for _ in range(20):
        peer.send(b"queued")
        queue.append(application.client.receive(TIMEOUT_S))

    async def serve():
        await timed_out(application.client)
        return application.client.receive(0)

    peer.send(b"last")
    assert [each.payload for each in asyncio.run(serve())] == [b"last"]
