"""What examples/relay.cc does when its server fails it. tests/operations/test_relay.py has its own failures."""

import subprocess

import hitless
import pytest
from rig import BIN, Gateway

_CLIENT_PORT, _SERVER_PORT = 7, 8


@pytest.fixture
def near(folder):
    listeners = ", ".join(f'{{ port = {port}, application = "app" }}' for port in (_CLIENT_PORT, _SERVER_PORT))
    gateway = Gateway(folder, "near", "127.0.0.1", f"listener = [{listeners}]", application="table_memory = 1048576,")
    command = [BIN / "hitless-relay", str(_SERVER_PORT), "app", folder / "app.key", gateway.socket]
    workers = [subprocess.Popen(command) for _ in range(2)]
    yield gateway
    for process in *workers, gateway:
        process.kill()


def _id(number):
    return number.to_bytes(8, "little")


@pytest.fixture
def ends(dialler):
    """A client and a server, of different workers, once a first request has been answered."""
    client, server = dialler.dial(_CLIENT_PORT), dialler.dial(_SERVER_PORT)
    message = None
    while message is None or message.association != server:
        dialler.send(_id(0) + b"hello", client)
        message = dialler.next(hitless.Message)
    dialler.send(message.payload, server)
    assert dialler.next(hitless.Message) == hitless.Message(client, _id(0) + b"hello")
    return client, server


def test_a_full_table_turns_requests_away_until_the_server_answers(dialler, ends):
    client, server = ends
    for number in range(10_000):
        dialler.send(_id(number) + b"request", client)
    arrivals = [dialler.next(hitless.Message) for _ in range(10_000)]
    forwarded = [each.payload for each in arrivals if each.association == server]
    refused = [each.payload for each in arrivals if each.association == client]
    assert forwarded and refused
    for payload in forwarded:
        dialler.send(payload, server)
    answered = [dialler.next(hitless.Message).payload.removesuffix(b"request") for _ in forwarded]
    assert sorted(answered + refused) == sorted(map(_id, range(10_000)))


def test_each_open_request_of_a_server_that_has_gone_is_refused_once(dialler, ends):
    client, server = ends
    for number in range(3000):
        dialler.send(_id(number) + b"request", client)
        if number == 2500:
            dialler.client.abort(server)
    refused = []
    while len(refused) < 3000:
        if (message := dialler.next(hitless.Message)).association == client:
            refused.append(message.payload)
    assert sorted(refused) == sorted(map(_id, range(3000)))
