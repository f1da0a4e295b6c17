"""NATs and firewalls, as Linux makes them.

Each peer's host becomes a NAT router that has the peer's public address, and the peer runs in a namespace behind it. So
the capture and the gateways see the same addresses as without one.
"""

from typing import TYPE_CHECKING

from ..errors import CannotRun
from . import addresses, linux
from .host import Host, Port

if TYPE_CHECKING:
    from ..setting import Setting

PRIVATE_ADDRESS = "10.8.0.2"
DEFAULT_ROUTE = "default via 10.8.0.1"
_PUBLIC = {"a": "198.18.0.1", "b": "198.18.0.2"}  # The gateways' addresses, as the peers of a cloud see them.


def _chain(hook: str, priority: int, rules: str, kind: str = "filter") -> str:
    return f"table ip drill {{ chain {kind}-{hook} {{ type {kind} hook {hook} priority {priority}; {rules}; }}; }}; "


def _rules_of_routers(a: str, b: str) -> dict[str, str]:
    nat = _chain("postrouting", 100, "oifname peers0 masquerade", "nat")
    inwards = f"ip daddr {_PUBLIC['a']} ip daddr set {a}; ip daddr {_PUBLIC['b']} ip daddr set {b}"
    outwards = f"ip saddr {a} ip saddr set {_PUBLIC['a']}; ip saddr {b} ip saddr set {_PUBLIC['b']}"
    silent_nat = nat + _chain("input", 0, "drop")
    return {
        "nat": nat,
        "random-nat": _chain("postrouting", 100, "oifname peers0 masquerade fully-random", "nat"),
        "firewall": silent_nat + _chain("forward", 0, "iifname far accept; ct state established accept; drop"),
        "one-address": silent_nat + _chain("forward", 0, f"ip saddr {b} drop; ip daddr {b} drop"),
        "black-hole": nat + _chain("forward", 0, "oifname far ip length > 1400 drop"),
        "cloud": nat
        + _chain("prerouting", -300, f"iifname far ip daddr {{ {a}, {b} }} drop; {inwards}")
        + _chain("postrouting", 300, outwards),
    }


_RULES_OF_GATEWAYS = _chain("input", 0, "ct state established,related accept; meta l4proto sctp ct state invalid drop")
KINDS = (*_rules_of_routers("", ""), "host-firewall")


def hides_peers(setting: "Setting") -> bool:
    return setting.middlebox not in (None, "host-firewall")


def addresses_to_dial(setting: "Setting", machines: tuple[str, ...]) -> list[str]:
    if setting.middlebox == "cloud":
        return [_PUBLIC[each] for each in machines]
    return setting.network.addresses_of(*machines)


def install(setting: "Setting", machines: list[Host], peers: list[Host]) -> None:
    _require_simple_site(setting)
    if setting.middlebox == "cloud":
        setting.overrides = (*((f"nodes.{name}.public", each) for name, each in _PUBLIC.items()), *setting.overrides)
    if hides_peers(setting):
        rules = _rules_of_routers(*setting.network.addresses_of(*addresses.MACHINES))[str(setting.middlebox)]
        for router in peers:
            _put_peer_behind(router, in_guest=setting.workload.peers.stack == "linux")
            _load(router, rules)
        return
    for machine in machines:
        machine.after_boot = lambda machine=machine: _load(machine, _RULES_OF_GATEWAYS)
        _load(machine, _RULES_OF_GATEWAYS)


def _require_simple_site(setting: "Setting") -> None:
    network, peers = setting.network, setting.workload.peers
    if network.ipv6 or network.routed or len(network.networks) > 1 or setting.cards:
        raise CannotRun("--middlebox needs one IPv4 network that is not routed, and no --cards")
    has_peer_faults = any(each.target == "peer" for each in setting.workload.fault)
    if hides_peers(setting) and (peers.addresses > 1 or peers.initiator != "peer" or has_peer_faults):
        raise CannotRun("--middlebox: a peer behind a NAT has one address, dials, and is the target of no fault")
    if setting.middlebox == "random-nat" and peers.transport != "udp":
        raise CannotRun("--middlebox random-nat needs SCTP over UDP, since the judge knows associations by their ports")


def _put_peer_behind(router: Host, in_guest: bool) -> None:
    port = Port(router.name, "peers")
    if not in_guest:
        port = Port(router.name, "peers", (f"{PRIVATE_ADDRESS}/16",), routes=(DEFAULT_ROUTE,))
    router.behind = Host(router.name, [port])
    with router.entered():
        linux.ip(
            f"link add far up type veth peer name {port.interface} netns {router.behind.namespace_path}",
            "address add 10.8.0.1/16 dev far",
        )
        linux.run("ethtool", "-K", "far", "tx", "off")
        linux.sysctl("net/ipv4/ip_forward", 1)
    router.behind.configure([port])


def _load(host: Host, rules: str) -> None:
    with host.entered():
        linux.run("nft", rules)
