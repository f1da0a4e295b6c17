"""Networks that fail, in whole or in part."""

from .common import CORE, SLOW, Scenario, either


SCENARIOS = {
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
    "lossy-peers": Scenario(CORE, seconds=120, peers_loss_percent=1, gap=(0.8, 1.2)),
    "multihomed": Scenario(
        CORE + [f"peer_path both 0.05-3 {f}" for f in ("", "", "kill primary", "switchover", "power primary")],
        seconds=120,
        multihomed="planes",
    ),
    "multihomed-one-way": Scenario(["peer_path rx 2"] * 2, seconds=0, multihomed="one-source"),
    "lossy-link": Scenario(
        [f"lossy_link {p} {then}" for p in (0.1, 0.5, 1, 2) for then in ("10", "2-4 kill primary", "2-4 kill primary")],
        seconds=0,
        lossy_link=True,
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
    "nat": Scenario(CORE, seconds=60, nat=True),
    "firewalls": Scenario(CORE, seconds=60, firewalls=("peers", "gateways"), transport="ip"),
    # Associations open and close while the standby misses one of two networks, and soon after.
    "two-networks-firewalls": Scenario(
        ["unplug standby second 0.8"],
        seconds=25,
        two_networks=True,
        firewalls=("peers", "gateways"),
        transport="ip",
        churners=12,
    ),
    "two-networks": Scenario(
        CORE
        + either("cut * peers", "cut * second", "unplug * second", "cuts * 1.2-3")
        + [f"lose_network {which} 1-3" for which in ("first", "second")],
        seconds=120,
        two_networks=True,
    ),
}
