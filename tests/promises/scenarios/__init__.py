"""What is run. A scenario's faults are dealt like cards: shuffled by the seed, and again when they run out."""

from dataclasses import replace

from . import applications, attackers, disks, load, networks, one_failure, operations, shards, two_failures
from .common import ALONE, COLD, MEMORY, Scenario

SCENARIOS = {
    "selftest": Scenario(
        [
            f"backlog 20; {ALONE}; stop primary; on standby; until leads standby; plant_in_spool; cont primary; read",
            "plant; until follows primary 0.1",
        ],
        seconds=0,
        churners=0,
        config=COLD,
    ),
    **one_failure.SCENARIOS,
    **networks.SCENARIOS,
    **load.SCENARIOS,
    **applications.SCENARIOS,
    **two_failures.SCENARIOS,
    **disks.SCENARIOS,
    **operations.SCENARIOS,
    **attackers.SCENARIOS,
    **shards.SCENARIOS,
}
SCENARIOS["relays"] = replace(SCENARIOS["workers"], application="relays")
SCENARIOS |= {
    f"{name}-shards": replace(SCENARIOS[name], process=shards.SIDE_BY_SIDE) for name in shards.ALSO_WITH_SHARDS
}
# A pair that keeps both copies in memory has other ways to lose them.
ALSO_IN_MEMORY = """adoption twins spool spool-twins resume last-copy admitted chaos both-stop site-stop long-stop
    stop-and-fail just-protected slips rated""".split()
SCENARIOS |= {f"{name}-memory": replace(SCENARIOS[name], wal=MEMORY) for name in ALSO_IN_MEMORY}
# The WAL overwrites its own files, so a disk that is merely full may never fail it.
SCENARIOS |= {
    f"{name}-refusing": replace(scenario, full_disk_refuses=True)
    for name, scenario in SCENARIOS.items()
    if any(" full" in fault for fault in scenario.faults) and not scenario.full_disk_refuses
}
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
        "relays-shards": ["seconds=25"],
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
