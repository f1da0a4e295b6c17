"""What a scenario is, and the faults and settings that several share."""

from dataclasses import dataclass, field


@dataclass
class Scenario:
    faults: list
    seconds: float = 300  # no fault begins later; 0 strikes each once, in order
    gap: tuple = (1.4, 2.0)  # between the pair being whole again and the next fault
    patient: bool = True  # False counts the gap from the repair, whole or not
    steering: str = "adoption"
    profiles: tuple = ("tuned", "carrier")
    peers: int = 8
    associations: int = 400
    churners: int = 2  # more for each peer, that open and close about once a second
    rate: int = 8000  # messages a second, each way
    size: int = 0  # 0 is a mix from 16 B to 64 KB; -1 has a few of up to 1 MiB too
    unordered: float = 0.02  # this share of the messages
    application: str = "plain"  # on a third machine; "twins" on the gateways; "remote twins"; 3 "workers" or "relays"
    sockets: str = ""  # it is a program under `hitless exec`, in a style of socket_app.cc
    contract: str = "call"  # that it declares, if any
    even: bool = False  # a peer's associations are equally busy
    receive_buffer: int = 0  # the library's; a small one leaves a backlog with the gateway
    connects: float = 0  # associations that a plain application opens in a second
    transport: str = "udp"
    multihomed: str = ""  # "planes": its second address is the source towards b. "one-source": the first always is
    two_networks: bool = False  # for signaling, with every machine and peer on both
    nat: bool = False  # before each peer. It picks a UDP port for each destination, and lets only answers in.
    firewalls: tuple = ()  # The "peers" let only answers in, and the "gateways" drop what conntrack calls invalid.
    other_application: bool = False  # it has a key, and no associations
    old: tuple = ()  # who begins on the earlier version: "a", "b", "arbiter", or an application with its library
    wal: dict = field(default_factory=dict)  # the keys of that table
    etcd: bool = False
    link_mbit: int = 0
    lossy_link: bool = False
    peers_loss_percent: float = 0  # each way, from when the load begins
    clock_steps: bool = False
    monotonic: dict = field(default_factory=dict)  # a node's offset in a time namespace
    poll_ms: int = 1000  # of the arbiter
    spare: bool = False  # a third machine
    fallback: bool = True
    process: str = ""  # for the top of the gateways' configuration
    config: str = ""  # and for its end
    disk_mb: int = 2000
    full_disk_refuses: bool = False  # even to overwrite a file, as one that copies on write does
    disks_in_memory: bool = True  # False puts the disks' images under OUT, with the time that a real sync takes
    slow_disk: tuple = ()  # milliseconds for each sync, and MB/s
    standing_flaws: tuple = ()  # A pair that has no others is waited for, and judged, as if it were protected.
    slow_arbiter: tuple = ()  # likewise
    quiet: float = 4  # the run has drained when nothing has moved for this long
    linger: float = 0  # after that, until the next heartbeat tells an idle `quick` peer of a lost association
    whole_within: float = 90  # after a fault has been repaired
    big: bool = False  # it needs all the cores

    @property
    def mode(self):
        modes = {"plain": "plain", "workers": "worker", "relays": "worker"}
        return "socket" if self.sockets else modes.get(self.application, "twin")


def either(*faults):
    return [f.replace("*", role) for f in faults for role in ("primary", "standby")]


CRASHES = either("kill *", "kill * empty", "kill * old", "power *", "terminate *")
PAUSES = either("pause *", "pause *", "pause *", "pause * 0.3-3", "freeze *", "flap *")
CABLES = either("cut * all", "unplug * all", "cut * peers", "unplug * peers", "cut * link tx", "cut * mgmt") + [
    "cut primary link",
    "unplug primary link",
]
PLANNED = ["switchover", "switchover 4"] + either("during_switchover kill *", "during_switchover pause *")
ARBITER = ["kill_arbiter", "kill_arbiter empty", "pause arbiter 0.1-2"]
CORE = either("kill *", "power *", "pause *", "freeze *", "flap *") + ["switchover"]
SLOW = ("tuned", "carrier", "quick", "stock")
COLD = "[failover]\ncold_start_after_ms = 3000"
ALONE = "double; off standby; until wal primary"
SMALL = 1 << 17
ALWAYS, MEMORY = {"always": True}, {"always": False}
PATIENT = ("quick", "stock")
SPOOL = [
    f"backlog 30 2000; double; {f}; read"
    for f in (
        f"{ALONE}; wait 0.3; off primary; on standby; until leads standby; on primary",  # from the WAL alone
        "stop standby; wait 0.3; off primary; cont standby; until leads standby; on primary",  # the standby's stale copy first, the WAL late
        "stop standby; logs primary unprotected; wait 0.001-0.02; off primary; cont standby; on primary",  # the WAL was still filling
        "sever standby all; logs primary unprotected; wait 0.001-0.02; crash primary; start primary; wait 1; mend standby all",
        "stop primary; logs standby takeover; wait 0.001-0.02; off standby; cont primary; wait 0.5; on standby",  # a deposed primary's memory
        f"{ALONE}; on standby; logs standby catching-up; wait 0.001-0.02; off primary; until leads standby; on primary",  # half a copy
        "crash arbiter; wait 2; off primary; start arbiter; until leads standby; on primary",  # failsafe mode
        f"{ALONE}; off primary; on standby; until leads standby; mark; on primary; logs primary spool; wait 0.0001-0.03; power primary 0.1",  # while it spools
        f"{ALONE}; stop primary; on standby; until leads standby; wait 0.5; cont primary",  # a lone primary wakes after its lineage has ended
        f"{ALONE}; sever primary link,mgmt; on standby; until leads standby; wait 2; mend primary link,mgmt",  # or has gone on serving
    )
]
