import os
import select
import shutil
import signal
import time

import hitless
import pytest
from rig import TIMEOUT_S


def test_a_message_keeps_all_its_attributes(near, peer, attach):
    application = attach(near.socket)
    up = application.next(hitless.Up)
    assert (up.peer_addresses, up.local_port, up.outbound_streams) == (["127.0.0.2"], 7, 256)
    assert up.local_addresses == ["127.0.0.1"]
    payload = os.urandom(1 << 20)
    peer.client.await_acceptance(peer.client.send(hitless.Message(peer.association, payload, 5, 46, True)), TIMEOUT_S)
    assert application.next(hitless.Message) == hitless.Message(up.association, payload, 5, 46, True)


def test_a_peer_that_freezes_is_down_and_then_up_again(near, far, peer, attach):
    application = attach(near.socket)
    association = application.next(hitless.Up).association
    far.signal(signal.SIGSTOP)
    application.client.send(hitless.Message(association, b"anyone?"))
    assert application.next(hitless.PathChanged) == hitless.PathChanged(association, "127.0.0.2", up=False)
    far.signal(signal.SIGCONT)
    assert application.next(hitless.PathChanged) == hitless.PathChanged(association, "127.0.0.2", up=True)


def test_a_new_owner_is_told_which_addresses_are_down(near, far, peer, attach):
    first = attach(near.socket)
    up = first.next(hitless.Up)
    far.signal(signal.SIGSTOP)
    first.send(b"anyone?", up.association)
    first.next(hitless.PathChanged)
    first.client.await_acceptance(first.client.commit(), TIMEOUT_S)
    first.client.close()
    second = attach(near.socket)
    assert [each.unreachable_addresses for each in second.next(hitless.Resumed).associations] == [["127.0.0.2"]]
    assert [path.up for path in second.client.inspect(up.association, TIMEOUT_S).paths] == [False]
    far.signal(signal.SIGCONT)
    assert second.next(hitless.PathChanged).up
    second.client.close()
    assert [each.unreachable_addresses for each in attach(near.socket).next(hitless.Resumed).associations] == [[]]


def test_the_figures_of_an_association_are_the_gateways(near, far, peer, attach):
    application = attach(near.socket, auto_commit=False)
    association = application.next(hitless.Up).association
    client = application.client
    application.send(b"there", association)
    peer.next(hitless.Message)
    peer.send(bytes(100))
    application.next(hitless.Message)
    while client.inspect(association, TIMEOUT_S).queued_bytes:
        time.sleep(0.01)
    far.signal(signal.SIGSTOP)
    client.await_acceptance(client.send(hitless.Message(association, bytes(1000))), TIMEOUT_S)
    figures = client.inspect(association, TIMEOUT_S)
    assert (figures.unread_bytes, figures.queued_bytes, figures.unacknowledged_chunks) == (164, 1064, 1)
    assert figures.peer_window > 1 << 20 and 1300 < figures.fragment_size < 1500
    [path] = figures.paths
    assert (path.peer_address, path.primary, path.confirmed, path.mtu) == ("127.0.0.2", True, True, 1500)
    assert 0 < path.round_trip < path.rto and path.congestion_window >= 1500
    with pytest.raises(hitless.NoAssociation):
        client.inspect(association + 1)


def test_the_descriptor_is_readable_just_while_there_is_work(near, peer, attach):
    client = attach(near.socket).client
    seen = []
    while not any(isinstance(event, hitless.Up) for event in seen):
        assert select.select([client], [], [], TIMEOUT_S)[0]
        seen += client.receive(0)
    assert client.receive(0) == []
    assert not select.select([client], [], [], 0.1)[0]


@pytest.mark.parametrize("far_has_wal", [False, True])
def test_a_peer_that_does_not_read_fills_the_queue_and_an_abort_returns_it(near, peer, attach, far_has_wal):
    application = attach(near.socket, receive_buffer=4096)
    sent = 0
    with pytest.raises(hitless.QueueFull):
        while sent < 1000:
            peer.client.send(hitless.Message(peer.association, bytes(50_000), context=sent), timeout=0.3)
            sent += 1
    peer.client.abort(peer.association)
    failed = [peer.next(hitless.SendFailed)]
    while failed[-1].message.context < sent - 1:
        failed.append(peer.next(hitless.SendFailed))
    assert [each.message.context for each in failed] == list(range(sent - len(failed), sent))
    assert len({each.name for each in failed}) == len(failed)
    assert failed[-1].never_sent
    assert peer.next(hitless.Down).reason == hitless.CloseReason.APPLICATION_ABORTED
    down = application.next(hitless.Down)
    assert (down.reason, down.abort_cause) == (hitless.CloseReason.PEER_ABORTED, 12)
    with pytest.raises(hitless.NoAssociation):
        peer.client.send(hitless.Message(peer.association, b"more"))


def test_the_next_instance_goes_on_from_the_checkpoint(near, peer, attach):
    first = attach(near.socket, auto_commit=False)
    up = first.next(hitless.Up)
    first.client.await_acceptance(first.client.commit(checkpoint=b"state"), TIMEOUT_S)
    peer.client.send(hitless.Message(peer.association, b"seen"))
    first.next(hitless.Message)
    second = attach(near.socket)
    first.client.close()
    assert second.next(hitless.Resumed) == hitless.Resumed(b"state", [up], fresh=False)
    assert second.next(hitless.Message) == hitless.Message(up.association, b"seen", maybe_seen=True)


def test_a_gateway_that_restarts_from_its_wal_costs_nothing(folder, near, peer, attach):
    application = attach(near.address, key_file=folder / "app.key")
    association = application.next(hitless.Up).association
    near.kill()
    application.client.send(hitless.Message(association, b"while it was down"))
    near.start()
    assert peer.next(hitless.Message).payload == b"while it was down"
    assert list(application.client.receive(0)) == []


def test_a_gateway_that_restarts_with_nothing_is_reported(folder, near, peer, attach):
    application = attach(near.socket)
    association = application.next(hitless.Up).association
    near.kill()
    application.client.send(hitless.Message(association, b"while it was down"))
    shutil.rmtree(folder / "near-state")
    near.start()
    application.next(hitless.Lost)
    assert application.next(hitless.SendFailed).message.payload == b"while it was down"
    assert application.next(hitless.Down) == hitless.Down(association, hitless.CloseReason.GATEWAY_FAILED, True, False)


def test_a_checkpoint_of_text_is_refused_and_not_garbled(near, peer, attach):
    application = attach(near.socket, per_association=True)
    association = application.next(hitless.Up).association
    with pytest.raises(TypeError):
        application.client.commit_progress([hitless.Progress(association, 0, "text")])


def test_an_association_is_committed_by_itself_with_its_own_checkpoint(near, peer, attach):
    first = attach(near.socket, per_association=True)
    for text in (b"one", b"two"):
        peer.client.send(hitless.Message(peer.association, text))
    one, _ = first.next(hitless.Message), first.next(hitless.Message)
    first.client.await_acceptance(first.client.commit_progress([hitless.Progress(one.association, one.sequence, b"1")]))
    first.client.close()
    second = attach(near.socket, per_association=True)
    assert [each.checkpoint for each in second.next(hitless.Resumed).associations] == [b"1"]
    assert second.next(hitless.Message).payload == b"two"


def test_single_gateway_notes_its_pair_but_not_that_it_had_a_mate(folder, near):
    deadline = time.monotonic() + TIMEOUT_S
    while not (notes := [each.name for each in folder.rglob("pair*") if each.suffix == ""]):
        assert time.monotonic() < deadline
        time.sleep(0.01)
    assert notes == ["pair-without-mate"]
