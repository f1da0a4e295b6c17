import hitless
import pytest
from rig import Gateway


@pytest.fixture
def ends(folder, attach):
    """An owner at each of two gateways that have only permits."""
    permit = 'permit = [{ application = "app", first_port = 1000 }]'
    gateways = [Gateway(folder, f"g{number}", f"127.0.0.{number}", permit) for number in (1, 2)]
    owners = [attach(gateway.socket) for gateway in gateways]
    for owner in owners:
        owner.next(hitless.Resumed)
    yield owners
    for gateway in gateways:
        gateway.kill()


def test_applications_listen_and_connect_at_run_time(ends):
    server, client = ends
    server.client.listen(999, context=1)
    server.client.listen(1000, context=2, outbound_streams=3)
    server.client.hold_dial("127.0.0.2", 7, context=3)
    answers = [server.next(hitless.Answered) for _ in range(3)]
    refused, done = hitless.Answer.NOT_PERMITTED, hitless.Answer.DONE
    assert answers == [hitless.Answered(1, refused), hitless.Answered(2, done), hitless.Answered(3, refused)]

    client.client.connect(["127.0.0.1"], 1000, context=4, local_port=1234, outbound_streams=5)
    ours, theirs = client.next(hitless.Up), server.next(hitless.Up)
    assert (ours.context, ours.outbound_streams, ours.inbound_streams) == (4, 5, 3)
    assert (theirs.context, theirs.peer_port) == (0, 1234)

    server.client.await_acceptance(server.client.stop_listening(1000))
    client.client.connect(["127.0.0.1"], 1000, context=5)
    assert client.next(hitless.Answered) == hitless.Answered(5, hitless.Answer.REFUSED)
    with pytest.raises(hitless.InvalidRequest):
        client.client.connect(["nowhere"], 1000, context=6)
