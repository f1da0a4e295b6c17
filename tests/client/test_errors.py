"""A refusal names its cause, and a refused commit the send that is at fault."""

import hitless
import pytest
from hitless import Message, Mistake, Progress
from rig import TIMEOUT_S


def test_each_mistake_has_its_own_name_and_words(near, peer, attach):
    application = attach(near.socket, per_association=True)
    client, link = application.client, application.next(hitless.Up).association
    sound = Message(link, b"sound")
    cases = [
        (lambda: client.send(Message(link, b"x", stream=256)), Mistake.NO_SUCH_STREAM, None, "has 256 outbound"),
        (lambda: client.send(Message(link, b"")), Mistake.EMPTY_MESSAGE, None, "empty"),
        (lambda: client.send(Message(link, bytes(1 << 21))), Mistake.MESSAGE_TOO_LARGE, None, "2097152 bytes"),
        (lambda: client.commit([sound, Message(link, b"x", 300)]), Mistake.NO_SUCH_STREAM, 1, "send 1 .* stream 300"),
        (lambda: client.commit([sound, Message(link, b"x", 1 << 16)]), Mistake.NO_SUCH_STREAM, 1, "send 1 .* 65536"),
        (lambda: client.commit([sound, sound, Message(link, b"")]), Mistake.EMPTY_MESSAGE, 2, "send 2 .* empty"),
        (lambda: client.commit([Message(link, b"x", 0, -1)]), Mistake.OUT_OF_RANGE, 0, "payload protocol -1"),
        (lambda: client.commit([sound] * 8193), Mistake.COMMIT_TOO_LARGE, None, "8193 sends"),
        (lambda: client.commit([Message(link, bytes(1 << 20))] * 5), Mistake.COMMIT_TOO_LARGE, None, "5242880 bytes"),
        (lambda: client.commit(checkpoint=bytes(65537)), Mistake.CHECKPOINT_TOO_LARGE, None, "65537 bytes.* 65536"),
        (lambda: client.commit_progress([Progress(link, 0, bytes(8193))]), Mistake.CHECKPOINT_TOO_LARGE, None, link),
        (lambda: client.commit_progress([Progress(link)] * 8193), Mistake.COMMIT_TOO_LARGE, None, "8193 entries"),
        (lambda: peer.client.commit_progress([]), Mistake.NOT_PER_ASSOCIATION, None, "per_association"),
        (lambda: client.connect(["127.0.0.2", "nowhere"], 7, 1), Mistake.BAD_ADDRESS, None, "'nowhere'"),
        (lambda: client.connect([], 7, 1), Mistake.BAD_ADDRESS, None, "0 addresses"),
        (lambda: client.hold_dial("nowhere", 7), Mistake.BAD_ADDRESS, None, "'nowhere'"),
        (lambda: client.connect(["127.0.0.2"], 0, 1), Mistake.BAD_PORT, None, "port"),
        (lambda: client.connect(["127.0.0.2"], 7, 0), Mistake.NO_CONTEXT, None, "context"),
        (lambda: client.listen(0), Mistake.BAD_PORT, None, "port"),
        (lambda: client.listen(7, streams=1), Mistake.OUT_OF_RANGE, None, "streams=1 is none of outbound_streams"),
        (lambda: client.await_acceptance(999), Mistake.NO_SUCH_TICKET, None, "ticket 999"),
    ]
    for request, mistake, send, words in cases:
        with pytest.raises(hitless.InvalidRequest, match=str(words)) as refusal:
            request()
        assert (refusal.value.mistake, refusal.value.send) == (mistake, send)
    client.commit([Message(link, b"the first to leave")])
    assert peer.next(Message).payload == b"the first to leave"


def test_a_commit_that_meets_a_full_queue_names_the_send(near, dialler, attach):
    application = attach(near.socket, receive_buffer=4096)
    idle, full = dialler.dial(), dialler.dial()
    with pytest.raises(hitless.QueueFull):
        for _ in range(1000):
            dialler.client.send(Message(full, bytes(50_000)), timeout=0.3)
    list(dialler.client.receive(0))
    with pytest.raises(hitless.QueueFull) as refusal:
        dialler.client.commit([Message(idle, b"fits"), Message(full, b"does not")])
    assert (refusal.value.association, refusal.value.send, refusal.value.mistake) == (full, 1, None)
    application.client.finish(TIMEOUT_S)


def test_an_event_of_a_later_type_is_a_plain_one():
    event = hitless.events.from_native(hitless.native.Event(type=999, sequence=7))
    assert (type(event), event.sequence) == (hitless.events.Event, 7)
