"""The workload format of workloads/README.md: its keys, their defaults and what may be combined."""

import tomllib
from dataclasses import dataclass, replace
from pathlib import Path

from ..errors import CannotRun
from ..site.addresses import SPARES
from .schema import BadKey, boolean, integer, key, number, one_of, positive, read, rows, table, tables

PROFILES = ("stock", "carrier", "tuned", "quick", "asconf", "bare")
MACHINE_ROLES = ("primary", "standby")
MAX_WORKERS = 16
ALL_TARGETS = (*MACHINE_ROLES, "arbiter", "application", "peer")

# The targets that each fault may have. The first is its default.
TARGETS = {
    "switchover": (),
    "kill": ALL_TARGETS,
    "power-off": ALL_TARGETS,
    "wipe": ALL_TARGETS,
    "pause": ALL_TARGETS,
    "isolate": ALL_TARGETS,
    "deaf": ALL_TARGETS,
    "mute": ALL_TARGETS,
    "cut-link": (),
    "cut-peers": (*MACHINE_ROLES, "application", "peer"),
    "cut-network": (),
    "cut-management": (*MACHINE_ROLES, "arbiter", "application"),
    "cut-arbiter": (*MACHINE_ROLES, "application"),
    "stop-reading": (),
    "peers-stop-reading": (),
    "withhold": (),
    "abort": ("peer",),
}

# The faults that can cut half of a network, with the names of the halves.
ONE_WAYS = {"cut-link": ("to-standby", "to-primary"), "cut-peers": ("inbound", "outbound")}

MAX_PEERS = 1000  # A Linux bridge has 1,024 ports.
MAX_ASSOCIATIONS_PER_PEER = 50_000  # Each has an SCTP port of its own.


def _profiles(value):
    if value == []:
        raise ValueError("must name at least one profile")
    return tuple(map(one_of(*PROFILES), value if isinstance(value, list) else [value]))


@dataclass(frozen=True)
class Peers:
    count: int = key(60, integer(1, MAX_PEERS))
    associations: int = key(2000, integer(1, 1_000_000))
    streams: int = key(16, integer(1, 65535))
    receive_window: int = key(2_097_152, integer(1500, 2**30))  # RFC 9260 3.3.2 sets the floor.
    stack: str = key("usrsctp", one_of("usrsctp", "linux"))
    transport: str = key("udp", one_of("udp", "ip"))
    profile: tuple = key(("tuned",), _profiles)
    addresses: int = key(1, integer(1, 2))
    initiator: str = key("peer", one_of("peer", "gateway"))
    churn_per_s: float = key(0, number())

    def profile_of(self, peer):
        return self.profile[peer % len(self.profile)]


@dataclass(frozen=True)
class Traffic:
    inbound_per_s: float = key(30000, number())
    outbound_per_s: float = key(30000, number())
    sizes: tuple = key(((250, 1.0),), rows(bytes=integer(32, 2**20), weight=number()))
    skew: float = key(1.0, number())
    idle_share: float = key(0.0, number(0, 1))
    hot_share: float = key(0.0, number(0, 0.999))
    bursts: tuple = key((), rows(at_s=number(), for_s=positive, multiplier=number()))


@dataclass(frozen=True)
class Application:
    placement: str = key("remote", one_of("remote", "local"))
    workers: int = key(1, integer(1, MAX_WORKERS))
    backends: int = key(0, integer(0, MAX_WORKERS))


@dataclass(frozen=True)
class Network:
    signaling: str = key("one", one_of("one", "two", "one-each"))
    routed: bool = key(False, boolean)
    spares: int = key(0, integer(0, len(SPARES)))
    adoption: bool = key(False, boolean)
    shadowing: bool = key(False, boolean)
    loss_percent: float = key(0.0, number(0, 100))
    duplicate_percent: float = key(0.0, number(0, 100))
    delay_ms: float = key(0.0, number())
    jitter_ms: float = key(0.0, number())
    link_mbit_s: float = key(0, number())
    link_delay_ms: float = key(0.0, number())
    link_loss_percent: float = key(0.0, number(0, 100))
    link_fallback: bool = key(False, boolean)

    @property
    def steering(self):
        return "shadowing" if self.shadowing else "adoption" if self.adoption else "plain multihoming"


@dataclass(frozen=True)
class Fault:
    at_s: float = key(10, number())
    when: str = key("now", one_of("now", "redundant", "resyncing"))
    do: str = key("power-off", one_of(*TARGETS))
    target: str | None = key(None, one_of(*ALL_TARGETS))
    for_s: float | None = key(None, positive)
    one_way: str | None = key(None, one_of(*ONE_WAYS["cut-link"], *ONE_WAYS["cut-peers"]))
    network: str | None = key(None, one_of("first", "second"))
    share: float | None = key(None, number(0, 1))

    def __post_init__(self):
        targets = TARGETS[self.do]
        if self.target is None and targets:
            object.__setattr__(self, "target", targets[0])
        if self.target is not None and self.target not in targets:
            allowed = f"only these targets: {', '.join(targets)}" if targets else "no target"
            raise BadKey(["target"], f"{self.do} takes {allowed}")
        if self.one_way is not None and self.do not in ONE_WAYS:
            raise BadKey(["one_way"], f"only {' and '.join(ONE_WAYS)} can be one-way")
        if self.one_way is not None and self.one_way not in ONE_WAYS[self.do]:
            raise BadKey(["one_way"], f"half of {self.do} is {' or '.join(ONE_WAYS[self.do])}")
        if self.network is not None and self.do not in ("cut-peers", "cut-network"):
            raise BadKey(["network"], "only cut-peers and cut-network name a network")
        if self.network is None and self.do == "cut-network":
            object.__setattr__(self, "network", "first")
        if self.share is not None and (self.do != "cut-peers" or self.target == "peer" or not self.share):
            raise BadKey(["share"], "only cut-peers on a machine takes a share of the peers, and one above 0")

    @property
    def ways(self):
        """The directions that it cuts, as its target sees them."""
        half = {"deaf": "inbound", "mute": "outbound"}.get(self.do, self.one_way)
        return (half,) if half else ("inbound", "outbound")

    def __str__(self):
        share = self.share and f"{self.share:.0%}"
        return " ".join(word for word in (self.do, self.target, self.one_way, self.network, share) if word)


@dataclass(frozen=True)
class Expect:
    max_stall_ms: float = key(3000, positive)
    restarts: str = key("none", one_of("none", "reported"))
    p99_ms: float | None = key(None, positive)
    takeover_ms: float | None = key(None, positive)
    redundant_s: float | None = key(None, positive)
    takeovers: int | None = key(None, integer(0, 1_000_000))
    unprotected_s: float | None = key(None, number())
    max_gap_ms: float | None = key(None, positive)

    def given(self):
        return {name: value for name, value in vars(self).items() if value is not None}


@dataclass(frozen=True)
class Workload:
    seed: int = key(1, integer(0, 2**63 - 1))
    duration_s: float = key(30, positive)
    peers: Peers = table(Peers)
    traffic: Traffic = table(Traffic)
    application: Application = table(Application)
    network: Network = table(Network)
    fault: tuple = tables(Fault)
    expect: Expect = table(Expect)

    def has(self, do):
        return any(fault.do == do for fault in self.fault)

    def scaled(self, factor):
        """Shrinks peers, associations and rates. Every profile keeps a peer, and every peer an association."""
        peers, traffic = self.peers, self.traffic
        count = min(MAX_PEERS, max(round(peers.count * factor), min(peers.count, len(peers.profile))))
        associations = max(round(peers.associations * factor), count)
        return replace(
            self,
            peers=replace(peers, count=count, associations=associations, churn_per_s=peers.churn_per_s * factor),
            traffic=replace(
                traffic, inbound_per_s=traffic.inbound_per_s * factor, outbound_per_s=traffic.outbound_per_s * factor
            ),
        )


def _check_combinations(workload):
    peers, traffic = workload.peers, workload.traffic
    if not peers.count <= peers.associations <= peers.count * MAX_ASSOCIATIONS_PER_PEER:
        culprit = "count" if peers.associations == Peers.associations else "associations"
        problem = f"each of the {peers.count} peers needs from 1 to {MAX_ASSOCIATIONS_PER_PEER} of the associations"
        raise BadKey(["peers", culprit], problem)
    if workload.application.workers > 1 and workload.application.placement != "remote":
        raise BadKey(["application", "workers"], "workers are remote instances")
    if workload.application.backends and (workload.application.workers, workload.application.placement) != (
        1,
        "remote",
    ):
        raise BadKey(["application", "backends"], "backends take the place of workers and local instances")
    if not sum(weight for _, weight in traffic.sizes) > 0:
        raise BadKey(["traffic", "sizes"], "needs a size with a weight above 0")
    if any(at_s >= workload.duration_s for at_s, _, _ in traffic.bursts):
        raise BadKey(["traffic", "bursts"], f"a burst begins after the load ends, at {workload.duration_s} s")
    for index, fault in enumerate(workload.fault):
        if fault.at_s > workload.duration_s:
            raise BadKey(["fault", index, "at_s"], f"is after the load ends, at {workload.duration_s} s")
        if fault.network == "second" and workload.network.signaling == "one":
            raise BadKey(["fault", index, "network"], 'there is no second network; set network.signaling = "two"')
        remote = fault.target == "application" and workload.application.placement == "remote"
        if remote and fault.do == "cut-peers":
            raise BadKey(["fault", index, "target"], "a remote application is not on the peers' network")


def parse(text, file_name):
    try:
        workload = read(Workload, tomllib.loads(text))
        _check_combinations(workload)
    except tomllib.TOMLDecodeError as error:
        raise CannotRun(f"{file_name}: {error}") from None
    except BadKey as error:
        raise CannotRun(error.describe(file_name, text)) from None
    return workload


def load(path):
    try:
        return parse(Path(path).read_text(), path)
    except (OSError, UnicodeDecodeError) as error:
        raise CannotRun(f"{path}: cannot be read: {error}") from None
