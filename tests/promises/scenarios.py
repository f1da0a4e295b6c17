"""What is run. A scenario's faults are dealt like cards: shuffled by the seed, and again when they run out."""
from dataclasses import dataclass, field, replace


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
    application: str = "plain"  # on a third machine; "twins" on the gateways; "remote twins"; three "workers"
    sockets: str = ""  # it is a program under `hitless exec`, with "threads" or a "loop"
    even: bool = False  # a peer's associations are equally busy
    receive_buffer: int = 0  # the library's; a small one leaves a backlog with the gateway
    connects: float = 0  # associations that a plain application opens in a second
    transport: str = "udp"
    multihomed: str = ""  # "planes": its second address is the source towards b. "one-source": the first always is
    two_networks: bool = False  # for signaling, with every machine and peer on both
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
    disks_in_memory: bool = True  # False puts the disks' images under OUT, with the time that a real sync takes
    slow_disk: tuple = ()  # milliseconds for each sync, and MB/s
    slow_arbiter: tuple = ()  # likewise
    quiet: float = 4  # the run has drained when nothing has moved for this long
    linger: float = 0  # after that, until the next heartbeat tells an idle `quick` peer of a lost association
    whole_within: float = 90  # after a fault has been repaired
    big: bool = False  # it needs all the cores

    @property
    def mode(self):
        return "socket" if self.sockets else {"plain": "plain", "workers": "worker"}.get(self.application, "twin")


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
ENDS = [
    "slow_reader kill primary",
    "deaf_peer kill primary",
    "paused_peer kill primary",
    "peer_aborts",
    "peer_aborts kill primary",
]
SINGLE = CRASHES + PAUSES + CABLES + PLANNED + ARBITER + ENDS
CORE = either("kill *", "power *", "pause *", "freeze *", "flap *") + ["switchover"]
PROGRAM = [f"end_program {how}; caught_up" for how in ("stop", "stop", "crash", "kill")]
UNDER_PROGRAM = either("kill *", "power *", "pause *") + [
    "switchover",
    "peer_aborts",
    "paused_peer end_program stop; caught_up",
]
CONGESTED = [f"deaf_peer {fault}" for fault in (*PROGRAM[1:], "power primary")]
UNDER_THREADS = PROGRAM + UNDER_PROGRAM + CONGESTED
WITH_THREADS = dict(sockets="threads", rate=6000, gap=(0.8, 1.2))
SLOW = ("tuned", "carrier", "quick", "stock")

COLD = "[failover]\ncold_start_after_ms = 3000"
ALONE = "double; off standby; until wal primary"
SMALL = 1 << 17
ALWAYS, MEMORY = {"always": True}, {"always": False}
CHAOS = dict(
    seconds=120, poll_ms=100, receive_buffer=SMALL, rate=3000, associations=80, gap=(0.3, 0.6), whole_within=40, quiet=8
)
SOON_COLD = "[failover]\ncold_start_after_ms = 750"
PATIENT = ("quick", "stock")
RATED = dict(peers=60, associations=2040, rate=30000, size=250, churners=0, unordered=0, big=True)
THREADS = "hitless heartbeat packets streams acceptor arbiter kernel log disposal admin".split()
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
AT_ONCE = [
    "backlog 20; off primary standby; wait 0.2; on primary; on standby; read",
    "crash primary standby; start standby primary",
]
ROLL = [f"version {role} {which}; term {role}; start {role}" for which in ("new", "old") for role in ("a", "b")]
ON_EITHER_VERSION = either("power *", "kill *", "pause * 0.3") + ["switchover 2", "slow_reader power primary"]
OPERATOR = [
    "hitless primary 0 status; hitless standby 0 status; hitless primary 0 doctor; hitless standby 0 doctor",
    "off standby; wait 0.3; hitless primary 3 status; hitless primary 1 switchover; hitless primary 1 drain; on standby",
    "crash arbiter; wait 2.5; expect unprotected; hitless primary 3 status; hitless primary 1 drain; hitless primary 1 switchover; start arbiter",
    "crash app; wait 0.5; hitless primary 4 status; start app",
    "sever standby peers; wait 2; expect unprotected; hitless primary 3 status; hitless primary 1 drain; hitless primary 1 switchover; mend standby peers",
    "sever standby mgmt; wait 2; expect unprotected; hitless primary 3 status; hitless primary 1 drain; mend standby mgmt",
    "hitless primary 0 drain; off primary; wait 2; on primary",
    "hitless standby 0 drain; term standby; wait 2; start standby",
    "hitless standby 0 reload; hitless primary 0 reload",
    "hitless primary 2 switchover --to nobody",
    "hitless primary 0 maintenance on --reason test; until leads standby 3; wait 1; hitless standby 1 switchover; power standby; until whole; until leads standby 5; hitless primary 0 maintenance off",
    "term standby; start standby; until protected; term primary; start primary",
    "hitless primary 0 history; hitless primary 0 peers; hitless standby 0 associations; hitless primary 0 spool list",
    "sever standby link; wait 1; expect protected; power primary; mend standby link",
]
RELOAD = [
    f"configure standby {change}; hitless standby 0 reload; wait 0.5; configure primary {change}; hitless primary 0 reload; {then}; until protected - 5; power primary"
    for change, then in (
        ("more", "wait 0.1"),
        ("less", "wait 0.1"),
        ("add-key", "wait 0.1"),
        ("swap-keys", "term arbiter; start arbiter; wait 2.5"),
        ("drop-key", "wait 0.1"),
    )
]
# Only a restart mends these. Until then the pair is rightly unprotected, or one node cannot be asked.
LASTING = ("inside * rm -r $STATE", "inside * rm -r $RUN", "descriptors * none")
SLIPS = either(
    *(
        f"{slip}; wait 3; if_protected power primary; {'wait 5' if slip in LASTING else 'until whole - 5'}; term *; start *"
        for slip in (
            "inside * ip link set peers0 down; wait 1; inside * ip link set peers0 up",
            "inside * ip address flush dev peers0",
            "inside * nft flush ruleset",
            "inside * tc qdisc del dev peers0 clsact",
            "inside * rm -r $STATE",
            "inside * rm -r $RUN",
            "hitless * 1 run",
            "hitless * 1 clean",
            "descriptors * none",
            "watcher * SIGKILL",
            "watcher * SIGSTOP",
        )
    )
)

SCENARIOS = {
    "selftest": Scenario(
        [
            f"backlog 20; {ALONE}; stop primary; on standby; until leads standby; plant_in_spool; cont primary; read",
            "plant",
        ],
        seconds=0,
        churners=0,
        config=COLD,
    ),
    "calm": Scenario(["nothing 15"], seconds=0),
    "adoption": Scenario(SINGLE, profiles=SLOW, quiet=8),
    "plain": Scenario(SINGLE, steering="plain"),
    "shadowing": Scenario(SINGLE, steering="shadowing", profiles=SLOW, transport="ip", gap=(0.8, 1.2), quiet=8),
    "twins": Scenario(
        CRASHES
        + PAUSES
        + PLANNED
        + either("power *", "power *", "cut * all", "during_switchover power *")
        + ["kill_application", "pause_application"] * 2,
        application="twins",
        gap=(0.8, 1.2),
    ),
    "exec": Scenario(UNDER_THREADS, even=True, **WITH_THREADS),
    "exec-hot": Scenario(UNDER_THREADS, **WITH_THREADS),  # One association asks for 300 answers a second.
    "exec-hurried": Scenario([fault.removesuffix("; caught_up") for fault in UNDER_THREADS], even=True, **WITH_THREADS),
    "exec-loop": Scenario(PROGRAM + UNDER_PROGRAM, sockets="loop", even=True, rate=4000, gap=(0.8, 1.2)),
    "exec-twins": Scenario(
        PROGRAM + either("power *", "power *", "kill *") + ["switchover"],
        application="twins",
        even=True,
        **WITH_THREADS,
    ),
    "half-dead": Scenario(
        either(
            "cut * peers tx 0.5-4",
            "cut * peers rx 0.5-4",
            "cut * all tx 0.5-4",
            "cut * all rx 0.5-4",
            "cut * link,mgmt both 0.5-4",
        ),
        seconds=120,
    ),
    "deaf": Scenario(
        either("firewall * input 5", "firewall * output 5", "cut * link,mgmt rx 5")
        + ["cut primary peers tx 5"] * 3
        + ["firewall standby input 25"],
        seconds=0,
        gap=(4, 4),
        profiles=SLOW,
        quiet=15,
    ),
    "latent": Scenario(
        [f"latent {how} 6 {f}" for how in ("unplug", "cut") for f in ("switchover", "drain primary")],
        seconds=0,
        gap=(3, 3),
    ),
    "long-pauses": Scenario(
        either("pause * 17", "freeze * 17") + ["cut primary link both 17", "cut primary mgmt both 5"], seconds=0
    ),
    "close-plain": Scenario(CORE, seconds=150, steering="plain", gap=(0.2, 2), patient=False),
    "close-adoption": Scenario(CORE, seconds=150, profiles=SLOW, gap=(0.2, 2), patient=False, quiet=8),
    "no-fence": Scenario(
        [
            "pause primary 0.05-1",
            "pause primary 0.02-0.3",
            "freeze primary",
            "flap primary",
            "cut primary all",
            "cut primary link,mgmt",
            "during_switchover pause primary",
        ],
        seconds=150,
        steering="plain",
        config="[kernel]\nfence = false",
    ),
    "lossy-peers": Scenario(CORE, seconds=120, peers_loss_percent=1, gap=(0.8, 1.2)),
    "twins-cables": Scenario(
        CABLES + ARBITER + ["switchover", "both keep 0.3-1 0.1-0.3"], seconds=120, application="twins", gap=(0.8, 1.2)
    ),
    "holding": Scenario(
        [
            f"holding 400 {f}"
            for f in ("kill primary", "power primary", "switchover", "kill standby", "flap primary", "flap standby")
        ],
        seconds=0,
        link_mbit=1000,
        profiles=SLOW,
        quiet=10,
    ),
    "multihomed": Scenario(
        CORE + [f"peer_path both 0.05-3 {f}" for f in ("", "", "kill primary", "switchover", "power primary")],
        seconds=120,
        multihomed="planes",
    ),
    "multihomed-one-way": Scenario(["peer_path rx 2"] * 2, seconds=0, multihomed="one-source"),
    "etcd": Scenario(CORE + ["kill_arbiter", "switchover 4"], seconds=90, etcd=True),
    "lossy-link": Scenario(
        [f"lossy_link {p} {then}" for p in (0.1, 0.5, 1, 2) for then in ("10", "2-4 kill primary", "2-4 kill primary")],
        seconds=0,
        lossy_link=True,
    ),
    "clocks": Scenario(
        either("step_clock *", "step_clock * kill primary", "step_clock * switchover"), seconds=60, clock_steps=True
    ),
    "time-namespace": Scenario(CORE, seconds=45, monotonic={"a": 1000, "b": 50000}),
    "clock-behind": Scenario(["nothing 3", "kill primary keep 5"], seconds=0, monotonic={"b": -60}),
    "hiccup": Scenario(
        [
            f"{held}hiccup standby {rest}"
            for held in ("", "holding 100 ", "holding 400 ")
            for rest in ("0.03", "0.3", "0.3 0.5 kill", "0.3 0.5 power 5")
        ]
        + ["holding 400 kill primary", "holding 400 hiccup primary 0.05"],
        seconds=0,
        link_mbit=1000,
        profiles=SLOW,
        quiet=10,
    ),
    "rated": Scenario(
        CORE + ["cut primary all", "switchover 4", "cut primary all rx 0.5-2", "slow_reader power primary"],
        seconds=90,
        **RATED,
    ),
    "rated-holding": Scenario(
        [f"holding 1000 {f}" for f in ("power primary", "switchover", "pause standby 0.3")],
        seconds=0,
        disk_mb=4000,
        gap=(3, 3),
        quiet=8,
        **RATED,
    ),
    "rated-twins": Scenario(CORE, seconds=60, application="twins", steering="shadowing", transport="ip", **RATED),
    "workers": Scenario(
        CORE
        + ["kill_application", "pause_application"] * 4
        + [
            "kill_application 0.001-0.02; kill primary",
            "crash primary; kill_application; start primary",
            "stop worker-1; wait 0.1-0.3; power primary; cont worker-1",
        ],
        seconds=100,
        application="workers",
        gap=(0.5, 1),
    ),
    "restarts": Scenario(
        CORE
        + ["kill_application"] * 4
        + ["crash app primary; wait 0.01-0.5; start app primary", "pause app 0.1-2", "cut app mgmt", "cut app mgmt rx"],
        seconds=70,
        gap=(0.5, 1),
    ),
    "connects": Scenario(CORE, seconds=70, connects=30, churners=0, gap=(0.8, 1.2)),
    "large": Scenario(
        CORE + ["slow_reader power primary", "deaf_peer power primary"], seconds=70, size=-1, rate=4000, gap=(0.8, 1.2)
    ),
    "wraps": Scenario(
        CORE + ["backlog 8 16; power primary; read", "backlog 8 16; switchover 2; read"],
        seconds=70,
        peers=2,
        associations=4,
        churners=0,
        rate=16000,
        size=16,
        gap=(0.8, 1.2),
    ),
    "rings": Scenario(
        CORE + either("cut * all rx", "unplug * peers") + ["new_peer_mac; wait 4"],
        seconds=60,
        process="packet_rings = true\nio_threads = 4",
        transport="ip",
        gap=(0.8, 1.2),
    ),
    # Two failures that leave a copy of every message: each must come once, live or from a spool.
    "spool": Scenario(SPOOL, seconds=0, config=COLD, quiet=6),
    "spool-twins": Scenario(SPOOL, seconds=0, config=COLD, application="twins", quiet=6),
    "spool-remote-twins": Scenario(SPOOL, seconds=0, config=COLD, application="remote twins", quiet=6),
    "spool-read": Scenario(
        [
            f"backlog 40 500; {ALONE}; off primary; on standby; until leads standby; on primary; until spool primary; until protected; read 3000; wait 0.5-1; {f}; read"
            for f in (
                "kill primary",
                "kill standby",
                "power primary",
                "power standby",
                "switchover 2",
                "pause primary 0.3",
                "kill_application",
                "cut primary mgmt",
                "off primary standby; on primary; on standby; destroys",
            )
        ],
        seconds=0,
        config=COLD,
        application="remote twins",
        quiet=6,
    ),
    "resume": Scenario(
        [
            f"may_stall; {held}{first}; until wal primary; wait 0.01-1; {second} primary{length}; {back}; read"
            for held in ("", "backlog 30; ")
            for first, back in (("off standby", "on standby"), ("stop standby", "cont standby"))
            for second, length in (("power", " 0.2-1"), ("kill", " keep 0.05-1"))
        ]
        + ["may_stall; term primary standby; wait 0.2; start primary standby"],
        seconds=90,
        profiles=PATIENT,
        churners=0,
        quiet=10,
    ),
    # With the settings as they ship nothing may be lost. Only those who ask for memory alone may lose, and must be told.
    "at-once": Scenario([f"double; {f}" for f in AT_ONCE], seconds=0, config=COLD, quiet=6),
    "at-once-memory": Scenario([f"destroys; {f}" for f in AT_ONCE], seconds=0, config=COLD, wal=MEMORY, quiet=6),
    "at-once-always": Scenario(
        [
            f"double; {held}until wal primary; {f}; read"
            for held in ("", "backlog 30; ")
            for f in (
                "off primary standby; wait 0.2; on primary; on standby",
                "off primary standby; on standby; wait 1; on primary",
                "crash primary standby; start standby primary",
                "off primary standby; on standby; until leads standby; on primary",
            )
        ]
        + ["switchover", "power primary"],
        seconds=90,
        config=COLD,
        wal=ALWAYS,
        receive_buffer=SMALL,
        quiet=6,
    ),
    "nearly-at-once": Scenario(
        [
            "double; backlog 2 2000; until wal primary; stop primary; logs standby takeover; wait 0.004-0.012; stop standby; off primary standby; on primary; on standby; read"
        ]
        * 6,
        seconds=0,
        config=COLD,
        wal=ALWAYS,
        slow_disk=(1, 500),
        receive_buffer=SMALL,
        associations=80,
        churners=0,
        gap=(0.5, 0.5),
    ),
    "put-back": Scenario(
        [
            f"destroys; {held}{ALONE}; wait 0.2; save primary; {meanwhile}; off primary; on primary old; wait 2; on standby; read"
            for held in ("", "deafen; ")
            for meanwhile in ("wait 0.001-0.05", "wait 0.1-0.5", "wait 2", "kill_application 0.01; wait 0.1")
        ],
        seconds=80,
        config=COLD,
        profiles=("quick", "tuned"),
        receive_buffer=SMALL,
        linger=35,
    ),
    "put-back-quiet": Scenario(
        [
            f"destroys; load 0; wait 0.5; {ALONE}; wait 1.2; save primary; kill_application 0.001; wait {start}; off primary; {order}; wait 2; on standby"
            for order in ("load 1; on primary old", "on primary old; wait 1; load 1")
            for start in (0.1, 0.3)  # While a machine is silent, an instance waits for 0.1 s before it bids.
        ]
        * 2,
        seconds=0,
        config=COLD,
        profiles=("quick",),
        associations=24,
        rate=500,
        churners=0,
        quiet=8,
    ),
    "put-back-twins": Scenario(
        [
            f"destroys; {held}{ALONE}; wait 0.2; save primary; wait {length}; off primary; on primary old; wait 2; on standby; read"
            for held in ("", "deafen; wait 0.3; ")
            for length in ("0.001-0.05", "0.1-0.5", "2")
        ],
        seconds=60,
        config=COLD,
        profiles=("quick", "tuned"),
        application="twins",
        receive_buffer=SMALL,
        linger=35,
    ),
    "last-copy": Scenario(
        [
            f"double; backlog 40 2000; {f}; read"
            for f in (
                "crash arbiter; wait 2; off primary; wait 1; hitless standby 1 drain; term standby; start standby arbiter; on primary",
                "stop primary; logs standby takeover; off standby; cont primary; wait 0.5; hitless primary 1 drain; term primary; start primary; on standby",
                "off primary; logs standby takeover; term standby; start standby; on primary",
                "stop standby; logs primary unprotected; off primary; cont standby; wait 0.5; hitless standby 1 drain; term standby; start standby; on primary",
            )
        ],
        seconds=0,
        config=COLD,
        receive_buffer=SMALL,
        quiet=6,
    ),
    "admitted": Scenario(
        [
            f"double; backlog 20; crash standby; until wal primary; mark; start standby; logs standby catching-up; admission; stop primary; logs standby takeover; wait 0.001-0.03; {f}; read"
            for f in (
                "off standby; cont primary; wait 4; on standby",
                "crash standby; cont primary; wait 0.3; start standby",
                "off standby; cont primary; wait 0.5; kill primary; on standby",
            )
        ],
        seconds=80,
        slow_arbiter=(15, 1000),  # so that the primary is stopped before it has the answer
        config=COLD,
        receive_buffer=SMALL,
        quiet=6,
    ),
    "chaos": Scenario(["chaos 16"], config=SOON_COLD, **CHAOS),
    "chaos-twins": Scenario(["chaos 16"], config=SOON_COLD, wal=ALWAYS, application="remote twins", **CHAOS),
    "both-stop": Scenario(
        [
            f"double; backlog 60 2000; ask {first}; wait {gap}; ask {second}; gone; off primary standby; on {back}; read"
            for first, second in (("primary", "standby"), ("standby", "primary"))
            for gap in ("0.0001-0.003", "0.003-0.05", "0.05-0.4")
            for back in ("primary; on standby",)
        ],
        seconds=80,
        config=COLD,
        receive_buffer=SMALL,
        profiles=PATIENT,
        churners=0,
        quiet=10,
    ),
    "site-stop": Scenario(
        [
            f"double; backlog 20 2000; {order}; gone; off primary standby; start arbiter; on primary; on standby; read"
            for order in (
                "ask arbiter; ask standby; ask primary",
                "ask arbiter; wait 0.05; ask primary; wait 0.05; ask standby",
                "ask arbiter; wait 2.5; ask standby; ask primary",
                "ask arbiter; wait 2.5; ask primary; gone; ask standby",
            )
        ]
        + ["may_stall; crash arbiter; wait 2.5; term primary; start arbiter primary"],
        seconds=0,
        config=COLD,
        receive_buffer=SMALL,
        profiles=("quick",),
        associations=24,
        rate=500,
        churners=0,
        quiet=10,
    ),
    "cuts": Scenario(either("cuts * 1.2-4"), seconds=150, gap=(0.5, 0.8)),
    "cuts-twins": Scenario(either("cuts * 1.2-4"), seconds=150, application="twins", steering="plain", gap=(0.5, 0.8)),
    "apart": Scenario(
        [
            f"apart 4 {pairs}"
            for pairs in either(
                "*-mgmt/app-mgmt",
                "*-mgmt/arbiter-mgmt",
                "*-mgmt/app-mgmt *-mgmt/arbiter-mgmt",
                "a-link/b-link *-mgmt/app-mgmt",
                "a-link/b-link *-mgmt/arbiter-mgmt",
                "a-link/b-link a-mgmt/b-mgmt *-mgmt/app-mgmt",
            )
            + ["a-mgmt/b-mgmt", "a-link/b-link a-mgmt/b-mgmt"]
        ],
        seconds=0,
        gap=(1, 1),
    ),
    "slow-disk": Scenario(
        ["power primary 5", "power standby 5", "switchover"]
        + [f"holding 600 {f}" for f in ("power primary 12", "power standby 12", "pause standby 0.3")],
        seconds=0,
        slow_disk=(8, 100),
        disk_mb=4000,
        gap=(2, 2),
        quiet=8,
    ),
    "lone-power": Scenario(
        [
            f"may_stall; {held}off standby; until wal primary; "
            + f"wait 0.05-1; mark; {f} primary{rest}; logs primary resuming; wait 0.0005-0.2; {g} primary{more}; " * 2
            + "until wal primary; on standby; read"
            for held in ("", "backlog 10 2000; ")
            for f, rest in (("power", " 0.01"), ("kill", " keep 0.01"))
            for g, more in (("power", " 0.01"), ("kill", " keep 0.01"))
        ],
        seconds=90,
        slow_disk=(5, 100),
        wal={"slack": 1048576},
        receive_buffer=SMALL,
        profiles=PATIENT,
        rate=2000,
        associations=80,
        churners=0,
        quiet=20,
    ),
    "new-card": Scenario(
        [
            f"new_card {role} {net}; until protected - 10; recovered; if_protected power leader; until whole - 5; term {role}; start {role}"
            for net in ("peers", "link", "mgmt")
            for role in ("primary", "standby")
        ]
        + ["new_peer_mac; wait 4"],
        seconds=0,
        whole_within=15,
    ),
    "long-stop": Scenario(
        ["double; backlog 300; ask standby; ask primary; gone; start primary standby; read"],
        seconds=0,
        slow_disk=(8, 20),
        config=COLD,
        quiet=6,
    ),
    "just-protected": Scenario(
        [
            f"{first}; logs {who} sync: the pair; wait 0.0001-0.2; look; {second} primary"
            for first, who in (
                ("power standby", "primary"),
                ("power primary", "standby"),
                ("kill primary", "standby"),
                ("pause primary 0.3", "standby"),
                ("cut standby all both 0.5", "primary"),
            )
            for second in ("power", "kill", "freeze")
        ],
        seconds=90,
        gap=(0.8, 1.2),
    ),
    "stale-watcher": Scenario(
        either(
            "watcher * SIGSTOP; kill *; until protected - 5; watcher * SIGCONT; wait 1; look; power primary",
            "watcher * SIGSTOP; kill *; until protected - 5; look; switchover; wait 0.5; watcher * SIGCONT; wait 1",
            "kill * keep 0.0001",
        ),
        seconds=0,
        whole_within=15,
    ),
    "old-arbiter": Scenario(
        [
            f"save arbiter; {meanwhile}; until whole; crash arbiter; restore arbiter; start arbiter; wait 3; look; if_protected power primary"
            for meanwhile in ("switchover", "switchover 2", "power primary", "power standby", "kill primary")
        ],
        seconds=0,
    ),
    "reload": Scenario(RELOAD, seconds=0),
    "closed-windows": Scenario(
        [f"deafen; wait 12; {f}; wait 4; read" for f in ("wait 20", "power primary", "switchover 3")]
        + [
            f"peer_reads no; wait 8; {f}; wait 3; peer_reads yes; wait 2"
            for f in ("power primary", "switchover 3", "pause primary 1")
        ],
        seconds=0,
        peers=4,
        associations=8,
        churners=0,
        size=1200,
        rate=4000,
        profiles=SLOW,
        gap=(5, 5),
        quiet=10,
    ),
    "little-memory": Scenario(
        [
            f"deafen; wait 6; {f}; wait 1; read"
            for f in ("power primary", "switchover 3", "pause primary 0.3", "power standby", "wait 20")
        ],
        seconds=0,
        config="[limits]\nreceive_memory = 16000000\nsend_memory = 16000000",
        gap=(5, 5),
        quiet=10,
    ),
    "idle": Scenario(
        CORE + either("cut * all rx 1-4", "cut * peers tx 1-4", "cut * peers both 1-4"),
        seconds=100,
        rate=30,
        associations=16,
        churners=0,
        profiles=SLOW + ("rfc",),
        quiet=8,
    ),
    "spares": Scenario(
        [
            f"{fail}; until protected; {then}"
            for fail, then in (
                ("off primary", "on primary"),
                ("off standby", "on standby"),
                ("stop primary", "cont primary"),
                ("stop standby", "cont standby"),
                ("sever primary all", "mend primary all"),
                ("sever standby all", "mend standby all"),
                ("crash primary", "start primary"),
                ("sever primary link,mgmt", "mend primary link,mgmt"),
                ("sever standby all rx", "mend standby all rx"),
            )
        ]
        + ["reclaim", "reclaim", "switchover", "power primary 4.5-6.5", "pause standby 4.5-6.5"],
        seconds=130,
        spare=True,
        gap=(2, 3),
        whole_within=20,
    ),
    "factory-timers": Scenario(
        ["power primary 8"], seconds=0, steering="plain", profiles=("rfc",), churners=0, quiet=10
    ),
    "no-fallback": Scenario(
        [
            "cut standby link both 1",
            "sever standby link; power primary; mend standby link; may_stall",
            "double; backlog 20; sever standby link; wait 0.1-0.5; power primary; mend standby link; read",
        ]
        * 2,
        seconds=0,
        fallback=False,
        config=COLD,
        quiet=6,
    ),
    "failsafe": Scenario(
        [
            f"may_stall; crash arbiter; wait 2.5; {f}; start arbiter; wait 1.5"
            for f in ("power standby", "kill standby", "pause standby 1", "cut standby all", "pause primary 0.5")
        ],
        seconds=0,
        profiles=PATIENT,
        churners=0,
    ),
    "lone-disk": Scenario(
        [
            f"double; deafen; off standby; until wal primary; disk primary {how}; wait 0.5-1; {then}; read"
            for how, then in (
                ("full", "disk primary emptied; wait 1; on standby"),
                ("frozen", "disk primary thawed; on standby"),
                ("broken", "on standby; until follows standby; wait 1; expect unprotected; power primary"),
                ("full", "on standby; until follows standby; wait 1; disk primary emptied"),
                ("broken", "power primary; on standby"),
                ("full", "kill primary; wait 1; disk primary emptied; on standby"),
                ("full", "power primary; on standby; wait 5; disk primary emptied"),
            )
        ],
        seconds=0,
        profiles=PATIENT,
        churners=0,
        config=COLD,
        quiet=10,
    ),
    "narrow-way": Scenario(
        either("spoil * peers mtu-of-one 1000; wait 6; unspoil"), seconds=0, steering="plain", churners=0, gap=(4, 4)
    ),
    "lossy-port": Scenario(
        [
            f"spoil {role} peers loses {percent}; wait 6; unspoil"
            for percent in (20, 50, 70)
            for role in ("primary", "standby")
        ]
        + either("spoil * peers mtu 1000; wait 6; unspoil"),
        seconds=0,
        profiles=("rfc",),
        churners=0,
        gap=(4, 4),
        quiet=10,
    ),
    "overload": Scenario(
        [f"squeeze {hogs}; wait 4; power primary 2; wait 4; squeeze off" for hogs in (0, 0, 2, 2)],
        seconds=0,
        gap=(4, 4),
        quiet=10,
        **RATED,
    ),
    "disks": Scenario(
        either(
            "disk * frozen; wait 1-4; disk * thawed",
            "disk * full; wait 1; disk * emptied",
            "disk * broken; wait 1-2; power *",
            "disk * frozen; switchover; wait 1; disk * thawed",
            "disk * full; switchover 2; wait 1; disk * emptied",
            "disk * frozen; wait 1; kill_application; disk * thawed",
        ),
        seconds=0,
        wal=ALWAYS,
    ),
    "threads": Scenario(
        [f"hang {role} {thread} 4" for thread in THREADS for role in ("primary", "standby")],
        seconds=0,
        process="io_threads = 4",
        gap=(0.5, 0.5),
    ),
    "operator": Scenario(OPERATOR, seconds=0),
    "slips": Scenario(SLIPS, seconds=0, gap=(3, 3), whole_within=15),
    "corruption": Scenario(
        [
            f"spoil {role} {what}; wait 3; {then}; unspoil"
            for role in ("primary", "standby")
            for then in ("wait 1", "switchover")
            for what in (
                "link corrupts 0.1",
                "link corrupts 5",
                "link mtu 1000",
                "mgmt corrupts 0.5",
                "mgmt mtu 1000",
                "mgmt loses 30",
                "peers corrupts 2 rx",
            )
        ],
        seconds=0,
        gap=(1, 1),
    ),
    "stutter": Scenario(either("stutter *", "stutter *"), seconds=0),
    "retune": Scenario(
        [
            f"retune standby {change}; wait 1.5; if_protected switchover 2; retune primary {change}; until protected - 10; look; power primary"
            for change in (
                "suspect_after_ms 400",
                "suspect_after_ms 20",
                "adoption false",
                "adoption true",
                "fallback false",
                "fallback true",
            )
        ],
        seconds=0,
        config="[failover]\nsuspect_after_ms = 20",
        profiles=("tuned",),
        churners=0,
        whole_within=15,
    ),
    # An orderly stop is no failure, so the one that meets it must find a copy left.
    "stop-and-fail": Scenario(
        [
            f"double; backlog 20 2000; {f}; read"
            for first, second in (("primary", "standby"), ("standby", "primary"))
            for f in (
                f"term {first}; off {second}; start {first}; on {second}",
                f"ask {first}; wait 0.001-0.02; off {second}; gone; start {first}; on {second}",
                f"off {second}; wait 0.001-0.05; term {first}; off {first}; on {first}; on {second}",
            )
        ],
        seconds=0,
        config=COLD,
        slow_disk=(2, 200),
        receive_buffer=SMALL,
        associations=80,
        rate=3000,
        churners=0,
        quiet=6,
    ),
    "impostor": Scenario(either("impostor *; wait 1", "impostor *; look; power primary"), seconds=0),
    "block": Scenario(
        [
            f"block {node} 8; {f}; wait 1.5; unblock leader"
            for node, f in (
                ("primary", "power primary"),
                ("standby", "kill primary"),
                ("primary", "switchover"),
                ("standby", "power standby; until protected; power primary"),
                (
                    "primary",
                    "may_stall; off standby; until wal primary; power primary 0.2; until leads primary; on standby",
                ),
            )
        ],
        seconds=0,
        associations=24,
        rate=2000,
        churners=0,
        profiles=PATIENT,
        quiet=8,
    ),
    "hostile": Scenario(
        [
            f"hostile 4 {f}"
            for f in ("", "power primary", "switchover", "kill primary", "pause primary 0.3", "power standby")
        ],
        seconds=0,
    ),
    "intruder": Scenario(["intrude primary", "switchover; look; intrude primary"], seconds=0, other_application=True),
    "two-networks": Scenario(
        CORE
        + either("cut * peers", "cut * second", "unplug * second", "cuts * 1.2-3")
        + [f"lose_network {which} 1-3" for which in ("first", "second")],
        seconds=120,
        two_networks=True,
    ),
    "strangers": Scenario(
        [
            f"stranger {name} standby; wait 3; unmoved; expect protected; off standby; wait 3; unmoved alone; expect unprotected; on standby; stranger_leaves"
            for name in ("site", "other")
        ]
        + ["stranger site primary; wait 2; power primary; until protected; stranger_leaves"],
        seconds=0,
    ),
    "exposed": Scenario(
        [f"wait 3; trust_exposed; {f}" for f in either("power * 5", "kill * keep 5") + ["switchover"]],
        seconds=0,
        steering="plain",
        profiles=("asconf", "stock", "asconf", "rfc"),
        churners=0,
        quiet=10,
    ),
    "dials": Scenario(
        [
            "dialled listen_for_dial",
            "dialled hitless primary 0 reset --peer 10.1.1.200",
            "switchover; dialled listen_for_dial",
            "off primary; dialled listen_for_dial; on primary",
            "hitless primary 0 block --peer 10.1.1.200; power primary; dialled hitless standby 0 unblock --peer 10.1.1.200",
            "double; crash standby; wait 0.5; kill primary empty; start standby; dialled listen_for_dial; destroys",
        ],
        seconds=0,
        config=f'{COLD}\n[[dial]]\naddresses = ["10.1.1.200"]\nport = 2905\ntransport = "udp"\napplication = "check"',
        quiet=6,
    ),
    "notices": Scenario(
        [
            "power primary; wait 2.5; tells 0 reach; tells 0 wal resumed",
            "may_stall; sever app mgmt; wait 5; tells 1 out of reach; tells 0 in reach; mend app mgmt; tells 1 in reach",
            "lose_address; paths down; unspoil; paths up",
            "lose_address; paths down; switchover; unspoil; paths up",
            "double; off standby; until wal primary; power primary 0.2; tells 1 wal resumed; on standby",
        ],
        seconds=0,
        multihomed="planes",
        associations=24,
        rate=2000,
        churners=0,
        config="[group.default]\nheartbeat_interval_ms = 500\nrto_max_ms = 1000",
    ),
    "refusals": Scenario(
        either(
            "configure * more; configure * fixed; hitless * 1 reload; says kernel.fence; wait 1; expect protected; configure * less",
            "configure * own-key; hitless * 1 reload; configure * pairs-key; wait 1; expect protected; power primary",
        ),
        seconds=0,
    ),
    "export": Scenario(
        [
            f"backlog 10 2000; {ALONE}; off primary; history standby; on standby; until leads standby; on primary; until spool primary; wait 1; export; read; exported",
            "backlog 10 2000; double; stop standby; wait 0.3; off primary; cont standby; until leads standby; on primary; until spool primary; wait 1; export; read; exported",
            "switchover 2; double; crash primary standby; history primary; start primary standby",
        ],
        seconds=0,
        config=COLD,
        receive_buffer=SMALL,
        quiet=6,
    ),
    "role-hook": Scenario(
        ["switchover 3", "pause primary 0.3", "cut primary all both 1", "switchover", "hooks a; hooks b"],
        seconds=0,
        process='on_role_change = ["sh", "-c", "echo $0 $1 >> roles-$3; [ $0 != primary ] || sleep 4"]',
    ),
    "roll": Scenario(
        ["roll 0 2", "roll 1 1", "off standby; wait 1; roll 1 0; on standby", "roll 0 2"], seconds=0, etcd=True
    ),
    "no-arbiter-disk": Scenario(
        [
            f"{excuse}; crash arbiter; wait 2.5; disk primary full; wait 1.5; {then}; start arbiter; wait 1.5; read"
            for excuse, then in (
                ("may_stall", "disk primary emptied"),
                ("may_stall; deafen", "disk primary emptied; wait 2; power standby"),
                ("double; deafen", "disk primary emptied; wait 0.1-2; power primary"),
                ("double; deafen", "kill primary; disk primary emptied"),
                (
                    "double; deafen",
                    "disk primary emptied; off standby; until wal primary; wait 1; power primary; on standby",
                ),
            )
        ],
        seconds=0,
        config=COLD,
        profiles=PATIENT,
        churners=0,
        quiet=10,
    ),
    "no-arbiter-both": Scenario(
        [
            f"double; deafen; crash arbiter; wait 2.5; disk primary {bad}; wait 1.5; disk primary {good}; wait 5; "
            "off primary standby; start arbiter; on primary; on standby; read"
            for bad, good in (("full", "emptied"), ("frozen", "thawed"))
        ],
        seconds=0,
        config=COLD,
        profiles=PATIENT,
        churners=0,
        quiet=10,
    ),
    "bad-disk-both": Scenario(
        [
            f"double; deafen; {away}wait 2.5; disk primary {how}; wait {length}; off primary standby; {back}"
            "on primary; disk primary emptied; on standby; read"
            for away, back, how, length in (
                ("", "", "full", "4"),
                ("", "", "full", "0.02-0.3"),
                ("", "", "frozen", "4"),
                ("crash arbiter; ", "start arbiter; ", "full", "4"),
                ("crash arbiter; ", "start arbiter; ", "full", "0.02-0.3"),
            )
        ],
        seconds=0,
        config=COLD,
        profiles=PATIENT,
        churners=0,
        quiet=10,
    ),
    "large-little-memory": Scenario(
        [f"may_stall; {f}" for f in ("wait 3", "power primary", "switchover 2", "kill primary")],
        seconds=0,
        size=-1,
        rate=2000,
        associations=80,
        config="[limits]\nreceive_memory = 4000000",
        quiet=10,
    ),
    # These need --old. The first rolls forward and back, and has every kind of fault while the versions differ.
    "upgrade": Scenario(
        [
            ROLL[0],
            *ON_EITHER_VERSION,
            ROLL[1],
            "version arbiter new; term arbiter; start arbiter; wait 1.5",
            "power primary",
            "version app new; kill_application",
            "power primary",
            *ROLL[2:],
            "power primary",
        ],
        seconds=0,
        old=("a", "b", "arbiter", "app"),
    ),
    "upgrade-spool": Scenario(SPOOL, seconds=0, config=COLD, old=("a",), quiet=6),
}
# A pair that keeps both copies in memory has other ways to lose them.
for (
    name
) in "adoption twins spool spool-twins resume last-copy admitted chaos both-stop site-stop long-stop stop-and-fail just-protected slips rated".split():
    SCENARIOS[f"{name}-memory"] = replace(SCENARIOS[name], wal=MEMORY)
# A set's scenarios, each with what it changes.
SETS = {
    "all": {name: [] for name in SCENARIOS},
    "quick": {
        "selftest": [],
        "adoption": ["seconds=90"],
        "plain": ["seconds=60"],
        "shadowing": ["seconds=30"],
        "twins": ["seconds=50"],
        "exec": ["seconds=60"],
        "exec-loop": ["seconds=40"],
        "exec-twins": ["seconds=30"],
        "workers": ["seconds=25"],
        "cuts": ["seconds=30"],
        "operator": [],
        "spool": [],
        "resume": ["seconds=25"],
        "at-once-always": ["seconds=30"],
        "chaos-twins": ["seconds=40"],
        "nearly-at-once": [],
        "last-copy": [],
        "site-stop": [],
        "at-once": [],
        "at-once-memory": [],
        "adoption-memory": ["seconds=30"],
        "last-copy-memory": [],
        "site-stop-memory": [],
        "impostor": [],
        "block": [],
        "hostile": [],
        "intruder": [],
        "two-networks": ["seconds=40"],
        "upgrade": [],
        "rated": ["seconds=40"],
    },
}
