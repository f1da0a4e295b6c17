"""One failure at a time, of a machine or the arbiter, which no client may notice."""

from .common import ALWAYS, ARBITER, CABLES, CORE, CRASHES, PAUSES, PLANNED, SLOW, Scenario, either

ENDS = [
    "slow_reader kill primary",
    "deaf_peer kill primary",
    "paused_peer kill primary",
    "peer_aborts",
    "peer_aborts kill primary",
]
SINGLE = CRASHES + PAUSES + CABLES + PLANNED + ARBITER + ENDS
THREADS = "hitless heartbeat pool pool acceptor arbiter kernel log disposal admin".split()

SCENARIOS = {
    "calm": Scenario(["nothing 15"], seconds=0),
    "adoption": Scenario(SINGLE, profiles=SLOW, quiet=8),
    "plain": Scenario(SINGLE, steering="plain"),
    "shadowing": Scenario(SINGLE, steering="shadowing", profiles=SLOW, transport="ip", gap=(0.8, 1.2), quiet=8),
    "long-pauses": Scenario(
        either("pause * 17", "freeze * 17") + ["cut primary link both 17", "cut primary mgmt both 5"], seconds=0
    ),
    "close-plain": Scenario(CORE, seconds=150, steering="plain", gap=(0.2, 2), patient=False),
    # The standby leaves again between a slow handshake and the peer's first heartbeat. Slow syncs widen that gap.
    "slow-handshakes": Scenario(
        ["pause standby 0.9; wait 0.1-0.3; freeze standby 1.5"],
        seconds=60,
        steering="plain",
        gap=(2, 2.5),
        associations=80,
        churners=30,
        rate=3000,
        slow_disk=(25, 500),
    ),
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
    "etcd": Scenario(CORE + ["kill_arbiter", "switchover 4"], seconds=90, etcd=True),
    # A site with a fleet's timers loses its networks and its power one after another.
    "going-dark": Scenario(
        [
            f"{first}; off primary; wait 3; on primary"
            for first in (
                "during_switchover stop primary",
                "sever primary peers; logs standby role_changed",
                "sever primary peers; logs standby role_changed; wait 0.01-0.4",
                "sever primary peers; wait 0.1-1",
                "sever primary mgmt; wait 0.05-0.4; sever primary peers; wait 0.01-0.4",
                "sever primary link; wait 0.01-0.3",
            )
        ],
        seconds=90,
        config="[failover]\nsuspect_after_ms = 400",
    ),
    # The gateways learn to wait long for it, and then it dies with their reads unanswered and no reset.
    "frozen-etcd": Scenario(
        [
            "stop arbiter; wait 45; sever arbiter mgmt; crash arbiter; wait 1; start arbiter; wait 1; mend arbiter mgmt",
            "power primary",
        ],
        seconds=0,
        rate=1000,
        etcd=True,
    ),
    "clocks": Scenario(
        either("step_clock *", "step_clock * kill primary", "step_clock * switchover"), seconds=60, clock_steps=True
    ),
    "time-namespace": Scenario(CORE, seconds=45, monotonic={"a": 1000, "b": 50000}),
    "clock-behind": Scenario(["nothing 3", "kill primary keep 5"], seconds=0, monotonic={"b": -60}),
    "rings": Scenario(
        CORE + either("cut * all rx", "unplug * peers") + ["new_peer_mac; wait 4"],
        seconds=60,
        process="threads = 4",
        transport="ip",
        gap=(0.8, 1.2),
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
        process="threads = 4",
        gap=(0.5, 0.5),
    ),
    "stutter": Scenario(either("stutter *", "stutter *"), seconds=0),
}
