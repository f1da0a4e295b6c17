"""Python takes any buffer as all of its bytes, and refuses what is no buffer."""

import array

import hitless
import pytest
from hitless import Message, Progress
from rig import TIMEOUT_S

WIDE = array.array("Q", [5, 0])


def test_a_buffer_of_wide_items_is_stored_and_sent_whole(near, peer, attach):
    first = attach(near.socket, per_association=True)
    up = first.next(hitless.Up)
    changes = {(0, b""): b"another entry", (0, b"counters"): WIDE}
    progress = [Progress(up.association, up.sequence, WIDE)]
    first.client.commit_progress(progress, [Message(up.association, WIDE)], WIDE, changes=changes)
    first.client.finish(TIMEOUT_S)
    first.client.close()
    resumed = attach(near.socket).next(hitless.Resumed)
    assert resumed.table == {(0, b""): b"another entry", (0, b"counters"): bytes(WIDE)}
    assert resumed.checkpoint == resumed.associations[0].checkpoint == peer.next(Message).payload == bytes(WIDE)


def test_numbers_and_text_are_refused(near, peer, attach):
    application = attach(near.socket, per_association=True)
    client, link = application.client, application.next(hitless.Up).association
    requests = [
        lambda wrong: client.send(Message(link, wrong)),
        lambda wrong: client.commit(checkpoint=wrong),
        lambda wrong: client.commit_progress([Progress(link, 0, wrong)]),
        lambda wrong: client.commit(changes={(0, b"key"): wrong}),
        lambda wrong: client.commit(changes={(0, wrong): b"value"}),
    ]
    for request in requests:
        for wrong in 5, 0, "text":
            with pytest.raises(TypeError):
                request(wrong)
