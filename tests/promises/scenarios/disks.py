"""A disk that is slow, bad or put back, together with another failure."""

from .common import ALONE, COLD, PATIENT, SMALL, Scenario


SCENARIOS = {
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
    "lone-power": Scenario(
        [
            f"{'double' if 'power' in (f, g) else 'may_stall'}; {held}off standby; "
            + (
                f"until wal primary; wait 0.05-1; mark; {f} primary{rest}; logs primary {news}; wait 0.0005-0.2; "
                f"{g} primary{more}; "
            )
            * 2
            + "until wal primary; on standby; read"
            for held in ("", "backlog 10 2000; ")
            for f, rest, news in (
                ("power", " 0.01", "lineage_ended"),
                ("kill", " keep 0.01", "resumption from the WAL"),
            )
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
    # The standby ends the stall of a lone primary, and both die while it may still be writing the backlog.
    "joins-a-backlog": Scenario(
        [
            "backlog 40; double; off standby; until wal primary; disk primary full; logs primary wal_awaited; "
            f"wait 0.3; mark; on standby; logs primary protected; wait {length}; off primary standby; "
            "on primary; disk primary emptied; on standby; read"
            for length in (0.12, 0.25, 1)
        ],
        seconds=0,
        slow_disk=(2, 100),
        full_disk_refuses=True,  # or the primary may never stall
        config=COLD,
        profiles=PATIENT,
        churners=0,
        quiet=10,
    ),
    # Each standby must write the backlog, and carrier peers bear a stall of 1.3 s at most.
    "slow-disks-rejoin": Scenario(
        [
            "backlog 150; "
            + "kill standby; until protected; wait 2; " * 3
            + "kill primary; until protected; wait 2; " * 2
            + "read"
        ],
        seconds=0,
        slow_disk=(25, 100),
        standing_flaws=("primary-disk", "standby-disk"),
        profiles=("carrier", "tuned"),
        rate=2000,
        churners=0,
        disk_mb=4000,
        gap=(2, 2),
        quiet=8,
    ),
    "slow-disks-both": Scenario(
        [
            "nothing 8",
            *(f"double; deafen; wait {s}; off primary standby; on primary; on standby; read" for s in (1, 2, 4)),
        ],
        seconds=0,
        slow_disk=(40, 200),
        standing_flaws=("primary-disk", "standby-disk"),
        config=COLD,
        profiles=PATIENT,
        churners=0,
        quiet=10,
    ),
}
