"""Failures under the rated load, with much held, or with little room."""

from .common import CORE, SLOW, Scenario

RATED = dict(peers=60, associations=2040, rate=30000, size=250, churners=0, unordered=0, big=True)

SCENARIOS = {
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
    # The link slows down in a term that has been quiet. Then comes a load that it would have carried before.
    "slowed-link": Scenario(
        ["load 0; wait 3; switchover; until protected; wait 2; link_rate 70; load 1; wait 14; link_rate 200"],
        seconds=0,
        link_mbit=200,
        size=1200,
        rate=5000,
        fallback=False,
    ),
    # The same, but the peers alone then offer a little more than the link carries.
    "choked-link": Scenario(
        ["load 0; wait 3; switchover; until protected; wait 2; link_rate 20; load 1; wait 7; link_rate 200"],
        seconds=0,
        link_mbit=200,
        size=1200,
        rate=2000,
        fallback=False,
        quiet=2,
    ),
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
    "slow-disk": Scenario(
        ["power primary 5", "power standby 5", "switchover"]
        + [f"holding 600 {f}" for f in ("power primary 12", "power standby 12", "pause standby 0.3")],
        seconds=0,
        slow_disk=(8, 100),
        disk_mb=4000,
        gap=(2, 2),
        quiet=8,
    ),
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
    "overload": Scenario(
        [f"squeeze {hogs}; wait 4; power primary 2; wait 4; squeeze off" for hogs in (0, 0, 2, 2)],
        seconds=0,
        gap=(4, 4),
        quiet=10,
        **RATED,
    ),
    "neighbours": Scenario([f"squeeze 2; wait 2; {f}; wait 2; squeeze off" for f in CORE], seconds=0),
    # The peers and the application offer about twice what the link carries, and a machine fails meanwhile.
    "overloaded-link": Scenario(
        [
            f"may_stall; link_rate 60; wait 3; {f}; wait 1; link_rate 1000; wait 3"
            for f in ("wait 1", "power primary", "kill primary", "switchover", "kill_application", "power standby")
        ],
        seconds=0,
        link_mbit=1000,
        size=1200,
        rate=6000,
        fallback=False,
        quiet=6,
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
}
