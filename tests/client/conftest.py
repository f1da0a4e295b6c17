import contextlib
import os
import subprocess
from pathlib import Path

import hitless
import pytest
from rig import Gateway, Listener, make_credentials

os.environ["HITLESS_PAIR"] = "near"


@pytest.fixture(scope="session", autouse=True)
def loopback():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@pytest.fixture
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("c")  # A Unix socket's path must be short.
    make_credentials(folder)
    return folder


@pytest.fixture
def near(folder):
    settings = (
        'listener = [{ port = 7, application = "app" }]\nwal.always = true\ngroup.default.path_max_retransmissions = 0'
    )
    gateway = Gateway(folder, "near", "127.0.0.1", settings)
    yield gateway
    gateway.kill()


@pytest.fixture
def table():
    """What the fixture `received` commits before its lineage ends."""
    return {}


@pytest.fixture
def far_has_wal():
    return True


@pytest.fixture
def far(folder, near, far_has_wal):
    dial = f'dial = [{{ addresses = ["{near.address}"], port = 7, application = "app", redial_after_ms = 50 }}]'
    gateway = Gateway(folder, "far", "127.0.0.2", dial if far_has_wal else f"{dial}\nwal.always = false")
    yield gateway
    gateway.kill()


@pytest.fixture
def attach():
    with contextlib.ExitStack() as clients:

        def one(endpoint, name="app", **options):
            if isinstance(endpoint, Path) and "key_file" not in options:
                options.setdefault("pair", endpoint.parent.name)
            return Listener(clients.enter_context(hitless.Client(name, [endpoint], **options)))

        yield one


@pytest.fixture
def peer(far, attach):
    """The other end of an association with `near`."""
    peer = attach(far.socket)
    peer.association = peer.next(hitless.Up).association
    return peer


@pytest.fixture
def dialler(folder, near, attach):
    """An application that opens associations with `near`, by its `dial`, from a gateway of its own."""
    gateway = Gateway(folder, "dialler", "127.0.0.4", 'permit = [{ application = "app" }]')
    dialler = attach(gateway.socket, receive_buffer=4096)
    dialler.next(hitless.Resumed)

    def dial(port=7, **tuning):
        answer = None
        while not isinstance(answer, hitless.Up):  # `near` may not be listening yet.
            dialler.client.connect([near.address], port, context=1, **tuning)
            answer = dialler.next((hitless.Up, hitless.Answered))
        return answer.association

    dialler.dial, dialler.gateway = dial, gateway
    yield dialler
    gateway.kill()
