import contextlib
import itertools
import tempfile
from pathlib import Path

import pytest
from _pytest.runner import runtestprotocol
from aside import Aside
from lab import Lab, NotStaged, Peer, Program
from listing_peer import ListingPeer

_names = (f"app{number}" for number in itertools.count())
_ports = itertools.count(5000, 2)


def pytest_runtest_protocol(item, nextitem):
    """A test that has judged its case is never run again. One that cannot stage it in so many attempts fails."""
    for _ in range(20):
        reports = runtestprotocol(item, log=False, nextitem=nextitem or item.parent)  # The lab stays.
        if not any(each.failed and f"{NotStaged.__name__}: " in each.longreprtext for each in reports):
            break
    for each in reports:
        item.ihook.pytest_runtest_logreport(report=each)
    return True


@pytest.fixture(scope="session")
def lab():
    with tempfile.TemporaryDirectory(prefix="hitless-") as folder:  # Pytest's own is too long for a Unix socket.
        lab = Lab(Path(folder))
        yield lab
        for name in lab.processes:
            lab.kill(name)


@pytest.fixture
def port():
    """The next one is the test's too."""
    return next(_ports)


@pytest.fixture
def new_peer(lab):
    with contextlib.ExitStack() as clients:

        def make():
            peer = Peer(next(_names), lab.endpoint("p"))
            clients.enter_context(peer.client)
            return peer

        yield make


@pytest.fixture
def peer(new_peer):
    return new_peer()


@pytest.fixture
def listing(port):
    made = []
    yield lambda *arguments, **more: made.append(ListingPeer(port, *arguments, **more)) or made[-1]
    for each in made:
        each.abort()


@pytest.fixture
def name():
    """An application that no other test has."""
    return next(_names)


@pytest.fixture
def gateway(lab):
    """The options that name it."""
    return ["--pair", "lab", "-g", f"{lab.endpoint('a')},{lab.endpoint('b')}"]


@pytest.fixture
def aside(lab, name, gateway):
    node = Path(str(gateway[-1]).split(",")[0]).parents[1].name
    return Aside(name, lab.folder / f"{node}.toml", lab.folder / f"{name}.sqlite")


@pytest.fixture
def run(lab, gateway, port, name, aside):
    """Starts programs under `hitless exec`, all as one application."""
    started = []

    def start(text, *options, **more):
        options = ["-a", name, "--aside", aside.file, *gateway, *options]
        started.append(Program(text, port, options, lab.folder / f"{name}-{len(started)}", **more))
        return started[-1]

    yield start
    for each in started:
        each.kill()
        each.wait()
        print(each.log())
