import contextlib
import subprocess

import hitless
import pytest
from rig import Gateway, Listener, make_credentials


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
def far(folder, near):
    dial = f'dial = [{{ addresses = ["{near.address}"], port = 7, application = "app", redial_after_ms = 50 }}]'
    gateway = Gateway(folder, "far", "127.0.0.2", dial)
    yield gateway
    gateway.kill()


@pytest.fixture
def attach():
    with contextlib.ExitStack() as clients:
        yield lambda endpoint, name="app", **options: Listener(
            clients.enter_context(hitless.Client(name, [endpoint], **options))
        )


@pytest.fixture
def peer(far, attach):
    """The other end of an association with `near`."""
    peer = attach(far.socket)
    peer.association = peer.next(hitless.Up).association
    return peer
