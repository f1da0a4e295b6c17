"""The table and relayed sends, through each language and the real daemon."""

import contextlib

import hitless
import measure_table
import pytest
from rig import TIMEOUT_S, Gateway


@pytest.mark.parametrize("language", ["c++", "c", "python"])
def test_the_next_instance_gets_what_was_put(near, language):
    assert len(measure_table.measure(language, near.socket, entries=5000, size=300, per_commit=700)) == 3


def test_the_table_outlasts_the_gateways_process(near, attach):
    first = attach(near.socket, auto_commit=False)
    first.next(hitless.Resumed)
    table = {(0, b""): b"", (7, b"k" * 1024): b"v" * 2**21}
    first.client.commit(changes=table | {(7, b"gone"): b"soon"})
    first.client.commit(changes={(7, b"gone"): None, (7, b"never there"): None})
    first.client.finish(TIMEOUT_S)
    first.client.close()
    near.kill()
    near.start()
    assert attach(near.socket).next(hitless.Resumed).table == table


def test_a_refused_change_says_why(folder, attach):
    listener = 'listener = [{ port = 7, application = "app" }]'
    gateway = Gateway(folder, "small", "127.0.0.1", listener, application="table_memory = 1048576,")
    try:
        owner = attach(gateway.socket, auto_commit=False)
        owner.next(hitless.Resumed)
        with pytest.raises(hitless.TableFull, match="table_memory"):
            owner.client.commit(changes={(0, b"large"): bytes(2**20)})
        for name in (0, bytes(1025)), (0, bytes(70_000)), (-1, b""):
            with pytest.raises(hitless.InvalidRequest) as refusal:
                owner.client.commit(changes={name: b""})
            assert refusal.value.mistake is hitless.Mistake.BAD_ENTRY
    finally:
        gateway.kill()


def test_a_worker_relays_a_request_and_the_other_gets_its_entry_before_the_answer(near, peer, attach):
    workers = [attach(near.socket, worker=True) for _ in range(2)]
    seated, association = {}, None
    while len(seated) < 2 or association is None:
        for worker in workers:
            for event in worker.client.receive(0.01):
                if isinstance(event, hitless.Resumed) and event.workers == 2:
                    seated[event.worker] = worker
                elif isinstance(event, hitless.Up):
                    association = event.association
            with contextlib.suppress(hitless.NotOwner):
                worker.client.commit()
    owner, other = seated[association % 2], seated[1 - association % 2]
    changes = {(association, b"hop"): b"origin"}
    other.client.commit_progress([], [hitless.Message(association, b"request")], changes=changes)
    assert peer.next(hitless.Message).payload == b"request"
    peer.send(b"answer")
    assert owner.next((hitless.TableChanged, hitless.Message)) == hitless.TableChanged(changes)
    assert owner.next(hitless.Message).payload == b"answer"
