"""An operator's commands and slips, and upgrades."""

from .common import ALONE, ALWAYS, COLD, PATIENT, SMALL, SPOOL, Scenario, either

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
    "reload": Scenario(RELOAD, seconds=0),
    "operator": Scenario(OPERATOR, seconds=0),
    "slips": Scenario(SLIPS, seconds=0, gap=(3, 3), whole_within=15),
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
                "ports.link 7432",
            )
        ],
        seconds=0,
        process="ports.link = 7431",
        config="[failover]\nsuspect_after_ms = 20",
        profiles=("tuned",),
        churners=0,
        whole_within=15,
    ),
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
                    "may_stall; off standby; until wal primary; kill primary keep 0.2; until leads primary; on standby",
                ),
                (
                    "primary",
                    "double; off standby; until wal primary; power primary 0.2; until leads primary; on standby",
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
    "exposed": Scenario(
        [f"wait 3; trust_exposed; {f}" for f in either("power * 5", "kill * keep 5") + ["switchover"]],
        seconds=0,
        steering="plain",
        profiles=("asconf", "stock", "asconf", "rfc"),
        churners=0,
        quiet=10,
    ),
    "refusals": Scenario(
        either(
            "configure * more; configure * fixed; hitless * 1 reload; says kernel.fence; wait 1; expect protected; configure * less",
            "configure * own-key; hitless * 1 reload; configure * pairs-key; wait 1; expect protected; power primary",
        ),
        seconds=0,
    ),
    "export-and-remove": Scenario(
        [
            f"backlog 5 2000; destroys; {ALONE}; off primary; on standby; until leads standby; on primary; until spool primary; wait 1; take_away primary; read"
        ],
        seconds=0,
        config=COLD,
        receive_buffer=SMALL,
    ),
    **{
        name: Scenario(
            [
                f"inside primary sync -f $STATE; may_stall; disk primary full; move_arbiter; wait 3; disk primary emptied; until protected - 30; wait 2; {then}"
            ],
            seconds=0,
            churners=0,
            profiles=PATIENT,
        )
        for name, then in (
            ("moved-arbiter", "crash primary standby; start primary standby; until protected - 8"),
            ("moved-arbiter-alone", "off primary standby; on primary; double; until leads primary; on standby"),
        )
    },
    "export": Scenario(
        [
            f"backlog 10 2000; {ALONE}; off primary; history standby; on standby; until leads standby; on primary; until spool primary; until protected; wait 1; export; read; exported",
            "backlog 10 2000; double; stop standby; wait 0.3; off primary; cont standby; until leads standby; on primary; until spool primary; until protected; wait 1; export; read; exported",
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
    # These need --old. The first has every kind of fault while the versions differ, goes back, and then upgrades.
    "upgrade": Scenario(
        [
            ROLL[0],
            *ON_EITHER_VERSION,
            ROLL[2],
            "power primary",
            *ROLL[:2],
            "version arbiter new; term arbiter; start arbiter; wait 1.5",
            "power primary",
            "version app new; kill_application",
            "power primary",
            "power primary",
        ],
        seconds=0,
        old=("a", "b", "arbiter", "app"),
    ),
    # Spools that either version has written beside the other are read once both machines run the later one.
    # Maintenance keeps the way back open.
    "upgrade-spool": Scenario(
        [
            f"{fault.removesuffix('; read')}; wait 3; hitless a 0 maintenance on --force; {ROLL[0]}; read; until whole; "
            f"{ROLL[2]}; until whole; hitless a 0 maintenance off"
            for fault in SPOOL
        ],
        seconds=0,
        config=COLD,
        old=("a",),
        quiet=6,
    ),
    # A block that the later version has given, and the earlier one has lifted, stays lifted.
    "upgrade-block": Scenario(
        ["switchover", "block b 8; switchover; wait 1; unblock a; wait 3", f"{ROLL[0]}; wait 3"],
        seconds=0,
        old=("a",),
        associations=24,
        rate=2000,
        churners=0,
        whole_within=10,
    ),
    # Both lose power in mid-upgrade. The spools are read after the upgrade.
    "upgrade-resume": Scenario(
        [
            "double; deafen; wait 0.5; off primary; wait 0.03-0.08; off standby; on primary; on standby; wait 4; "
            f"{ROLL[0]}; read; until protected - 15"
        ],
        seconds=0,
        old=("a",),
        wal=ALWAYS,
        slow_disk=(8, 200),
        profiles=("quick", "stock"),
        churners=0,
        config=COLD,
        quiet=8,
    ),
}
