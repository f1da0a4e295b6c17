"""What one run is to be: the workload, and what the command line adds to it."""

from dataclasses import dataclass, field, replace
from pathlib import Path

from .errors import CannotRun
from .site import addresses
from .site.addresses import PeersNetwork
from .site.sandbox import SCRATCH, Sandbox
from .workload.workload import Workload


@dataclass
class Setting:
    workload: Workload
    sandbox: Sandbox
    folder: Path  # The run folder of drill/judge/README.md.
    tools: Path  # The instruments: the peer, the application, the capture, the judge and the wire.
    gateways: Path  # The build under test.
    heading: dict = field(default_factory=dict)  # For the report: the name, description and scale of the workload.
    subject: str = "pair"
    arbiter: str = "embedded"
    network: PeersNetwork = PeersNetwork(ipv6=False)
    overrides: tuple = ()  # Pairs of a dotted key of the gateway's configuration and its value.
    old_gateways: Path | None = None  # The build that an upgrade starts from.
    member: int | None = None  # Which pair of a fleet this is.
    plan: Path | None = None  # Of a run on separate machines, with the keys that they share.
    pcap: Path | None = None
    machine_cores: dict = field(default_factory=dict)  # For each machine that has cores of its own, which.
    reclaim: bool = False
    via_standby: bool = False
    through_exec: bool = False
    rogue: object = None  # A rogues.Plan, if a host is to misbehave.
    middlebox: str | None = None
    cards: bool = False
    poll_us: int = 125  # between two polls of a card's queue
    witnesses: int | None = None  # If only so many peers have a real stack, and the others are lean.
    notes: list = field(default_factory=list)  # For the report: what was left out, and why.

    def path(self, relative):
        path = self.folder / relative
        path.parent.mkdir(parents=True, exist_ok=True)
        return path

    @property
    def keys(self):
        folder = (self.plan or self.folder) / "keys"
        folder.mkdir(parents=True, exist_ok=True)
        return folder

    def log(self, name):
        return self.path(f"logs/{name}.log")

    def tool(self, name):
        return _built(self.tools / name)

    def hitless(self, old=False):
        return _built((old and self.old_gateways or self.gateways) / "hitless")

    def application(self):
        """It contains the client library, which belongs to the build under test."""
        theirs = self.gateways / "hitless-drill-application"
        return theirs if theirs.exists() else self.tool(theirs.name)

    @property
    def pair(self):
        return "drill" if self.member is None else f"pair{self.member}"

    def of_member(self, member):
        workload = replace(self.workload, seed=self.workload.seed + member)
        return replace(
            self, workload=workload, member=member, folder=self.folder / f"pair{member}", pcap=None, notes=[]
        )

    def scratch(self, name):
        return SCRATCH / self.pair / name

    def management(self, host):
        return addresses.management(self.member or 0, host)

    @property
    def rogue_option(self):
        """For the instruments, which leave it out of the record."""
        return ["--rogue", self.network.visitor] if self.rogue else []

    def note(self, sentence):
        if sentence not in self.notes:
            self.notes.append(sentence)


def _built(path):
    if not path.exists():
        raise CannotRun(f"{path} is missing: run `make`")
    return path
