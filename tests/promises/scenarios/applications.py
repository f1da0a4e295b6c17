"""Each kind of application, through its own failures and those of the pair."""

from .common import ARBITER, CABLES, COLD, CORE, CRASHES, PAUSES, PLANNED, Scenario, either

PROGRAM = [f"end_program {how}; caught_up" for how in ("stop", "stop", "crash", "kill")]
UNDER_PROGRAM = either("kill *", "power *", "pause *") + [
    "switchover",
    "peer_aborts",
    "paused_peer end_program stop; caught_up",
]
CONGESTED = [f"deaf_peer {fault}" for fault in (*PROGRAM[1:], "power primary")]
UNDER_THREADS = PROGRAM + UNDER_PROGRAM + CONGESTED
WITH_THREADS = dict(sockets="threads", rate=6000, gap=(0.8, 1.2))

SCENARIOS = {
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
    "exec-no-contract": Scenario(UNDER_THREADS, even=True, contract="", **WITH_THREADS),
    "exec-hot": Scenario(UNDER_THREADS, **WITH_THREADS),  # One association asks for 300 answers a second.
    "exec-hurried": Scenario([fault.removesuffix("; caught_up") for fault in UNDER_THREADS], even=True, **WITH_THREADS),
    "exec-loop": Scenario(PROGRAM + UNDER_PROGRAM, sockets="loop", even=True, rate=4000, gap=(0.8, 1.2)),
    "exec-mapped": Scenario(UNDER_THREADS, even=True, **WITH_THREADS | dict(sockets="mapped")),
    "exec-ledger": Scenario(UNDER_THREADS, even=True, **WITH_THREADS | dict(sockets="ledger", rate=1500)),
    "exec-twins": Scenario(
        PROGRAM + either("power *", "power *", "kill *") + ["switchover"],
        application="twins",
        even=True,
        **WITH_THREADS,
    ),
    "twins-cables": Scenario(
        CABLES + ARBITER + ["switchover", "both keep 0.3-1 0.1-0.3"], seconds=120, application="twins", gap=(0.8, 1.2)
    ),
    "workers": Scenario(
        CORE
        + ["kill_application", "pause_application"] * 4
        + [
            "stop_application",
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
        + ["stop_application"] * 2
        + ["crash app primary; wait 0.01-0.5; start app primary", "pause app 0.1-2", "cut app mgmt", "cut app mgmt rx"],
        seconds=70,
        gap=(0.5, 1),
    ),
    "connects": Scenario(CORE, seconds=70, connects=30, churners=0, gap=(0.8, 1.2)),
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
            "double; off standby; until wal primary; power primary 0.2; tells 1 lost; on standby",
            "double; off standby; until wal primary; kill primary keep 0.2; wait 1; tells 0 wal resumed; tells 0 lost; on standby",
            "double; off primary standby; on primary; on standby; tells 1 lost; tells 0 wal resumed",
        ],
        seconds=0,
        multihomed="planes",
        associations=24,
        rate=2000,
        churners=0,
        config="[group.default]\nheartbeat_interval_ms = 500\nrto_max_ms = 1000",
    ),
}
