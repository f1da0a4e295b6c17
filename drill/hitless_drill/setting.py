"""What one run is to be: the workload, and what the command line adds to it."""

from dataclasses import dataclass, field
from pathlib import Path

from .addresses import PeersNetwork
from .errors import CannotRun
from .sandbox import Sandbox
from .workload import Workload


@dataclass
class Setting:
    workload: Workload
    sandbox: Sandbox
    folder: Path  # The run folder of docs/judge.md.
    tools: Path  # The instruments: the peer, the application, the capture, the judge and the wire.
    gateways: Path  # The build under test.
    subject: str = "pair"
    arbiter: str = "embedded"
    network: PeersNetwork = PeersNetwork(ipv6=False)
    overrides: tuple = ()  # Pairs of a dotted key of the gateway's configuration and its value.
    pcap: Path | None = None
    notes: list = field(default_factory=list)  # For the report: what was left out, and why.

    def path(self, relative):
        path = self.folder / relative
        path.parent.mkdir(parents=True, exist_ok=True)
        return path

    def log(self, name):
        return self.path(f"logs/{name}.log")

    def tool(self, name):
        return _built(self.tools / name)

    @property
    def hitless(self):
        return _built(self.gateways / "hitless")

    def note(self, sentence):
        if sentence not in self.notes:
            self.notes.append(sentence)


def _built(path):
    if not path.exists():
        raise CannotRun(f"{path} is missing: run `make`")
    return path
