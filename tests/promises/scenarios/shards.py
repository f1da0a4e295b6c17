"""Gateways whose work is spread over threads at any load, and a peer that floods the application."""

from .common import PATIENT, Scenario, either

SIDE_BY_SIDE = "state_threads = 3\nalways_parallel = true\nio_threads = 4"
# Each of these is also run so, with "-shards" after its name.
ALSO_WITH_SHARDS = """adoption plain shadowing twins workers relays flood large large-little-memory wraps holding
    multihomed hostile block spool resume at-once rated connects restarts chaos exec nat firewalls neighbours
    overloaded-link closed-windows little-memory two-networks""".split()

SCENARIOS = {
    "hung-shards": Scenario(
        either("hang * shards 1", "hang * shards 1", "hang * clients 1"),
        seconds=0,
        process=SIDE_BY_SIDE,
        gap=(0.5, 0.5),
    ),
    # The machines differ in their shards, so each follows, takes over and resumes what another number has written.
    "unlike-shards": Scenario(
        [
            f"retune standby state_threads {count}; until protected; look; {fault}"
            for count, fault in (
                (1, "power primary"),
                (4, "kill primary"),
                (2, "switchover 3"),
                (3, "slow_reader power primary"),
                (1, "may_stall; crash primary standby; start primary standby"),
            )
        ],
        seconds=0,
        process=SIDE_BY_SIDE,
        profiles=PATIENT,
        churners=0,
        quiet=8,
    ),
    # The other peers' messages overtake the flood, also while a standby rejoins and before both machines die.
    "flood": Scenario(
        [
            f"flood 15; read 2000; wait 0.2-0.6; {fault}; wait 0.2-0.6; read"
            for fault in (
                "power primary",
                "switchover 2",
                "kill standby; until protected; look; kill primary",
                "pause standby 0.3; until protected; look; power primary",
                "kill_application",
                "may_stall; crash primary standby; start primary standby",
                "double; off primary standby; on primary; on standby",
            )
        ],
        seconds=0,
        application="remote twins",
        receive_buffer=1 << 17,
        profiles=("quick", "stock"),
        churners=0,
        rate=2000,
        gap=(0.5, 0.5),
        quiet=8,
    ),
}
