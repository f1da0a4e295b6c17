"""Two failures or more: a restart may be reported, but nothing is lost while a copy is left."""

from .common import ALONE, ALWAYS, COLD, MEMORY, PATIENT, SMALL, SPOOL, Scenario

CHAOS = dict(
    seconds=120, poll_ms=100, receive_buffer=SMALL, rate=3000, associations=80, gap=(0.3, 0.6), whole_within=40, quiet=8
)
SOON_COLD = "[failover]\ncold_start_after_ms = 750"
AT_ONCE = [
    "backlog 20; off primary standby; wait 0.2; on primary; on standby; read",
    "crash primary standby; start standby primary",
]

SCENARIOS = {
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
    # A spool passes from machine to machine, so each may lose its disk in turn. Its reading outlasts another cold start.
    "spool-copied": Scenario(
        [
            f"backlog 20 500; {ALONE}; off primary; on standby; until leads standby; on primary; until spool primary; {f}; read"
            for f in (
                "until protected; kill primary empty; until protected; kill standby empty; until protected",
                "wait 0.05-0.3; power standby; until protected; kill primary empty",
                "wait 0.05-0.3; power primary; until protected; kill primary empty",
                "until protected; read 3000; wait 0.5-1; off primary; until wal standby; wait 0.3; off standby; "
                "on primary; until leads primary; wait 1; on standby",
                "until protected; read 3000; wait 0.5-1; crash primary standby; start primary standby",
            )
        ],
        seconds=0,
        config=COLD,
        quiet=6,
    ),
    "resume": Scenario(
        [
            f"{excuse}; {held}{first}; until wal primary; wait 0.01-1; {second} primary{length}; {back}; read"
            for held in ("", "backlog 30; ")
            for first, back in (("off standby", "on standby"), ("stop standby", "cont standby"))
            for excuse, second, length in (("double", "power", " 0.2-1"), ("may_stall", "kill", " keep 0.05-1"))
        ]
        + ["may_stall; term primary standby; wait 0.2; start primary standby"],
        seconds=90,
        profiles=PATIENT,
        churners=0,
        quiet=10,
    ),
    # Peers that wait keep their associations when both processes die and return. A power cut ends them, and loses nothing.
    "resume-both": Scenario(
        [
            f"{excuse}; backlog 10 2000; {f}; read"
            for excuse, f in (
                ("may_stall", "crash primary standby; start standby primary"),
                ("double", "off primary standby; on primary; on standby"),
                (
                    "may_stall",
                    "stop primary; logs standby takeover; wait 0.001-0.01; crash primary standby; start primary standby",
                ),
                (
                    "may_stall",
                    "disk primary full; wait 3; crash primary standby; disk primary emptied; start primary standby",
                ),
                ("double", "off primary standby; on standby; wait 1; on primary"),
            )
        ],
        seconds=0,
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
    "late-spare": Scenario(
        [
            "double; backlog 3 2000; term b; until follows c; until protected; term a; until leads c; term c; wait 1;"
            " start a b; until protected; start c; wait 5; read; wait 5"
        ],
        seconds=0,
        spare=True,
        config=COLD,
        receive_buffer=SMALL,
        associations=48,
        rate=1500,
        churners=0,
        quiet=6,
    ),
    "long-stop": Scenario(
        ["double; backlog 300; ask standby; ask primary; gone; start primary standby; read"],
        seconds=0,
        slow_disk=(8, 20),
        config=COLD,
        quiet=6,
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
}
