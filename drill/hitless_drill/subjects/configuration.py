"""The gateway's configuration file for a run. docs/reference/configuration.md has the keys."""

import json
import secrets

from ..players import backends, peers
from ..site import addresses, routing

APPLICATION = "drill"
APPLICATION_PORT = 7411


def key_file(setting, name):
    path = setting.keys / f"{name}.key"
    if not path.exists():
        path.touch(0o600)
        # As `hitless init` does, so that an application can start while a machine is down. A plan's key is of all pairs.
        names_pair = name == "application" and not setting.plan
        path.write_text(f"pair {setting.pair}\n" * names_pair + secrets.token_hex(32))
    return path


def write(setting, machine, tables, suffix=""):
    """`tables` holds what depends on where the machine stands: its disk, nodes, arbiter, listeners and dials."""
    workload, network = setting.workload, setting.workload.network
    document = {
        "pair": setting.pair,
        "node": machine,
        "key_file": key_file(setting, "pair"),
        "run_dir": setting.scratch(machine),
        "group": {"default": {"streams": workload.peers.streams, "receive_window": workload.peers.receive_window}},
        "application": [{"name": APPLICATION, "key_file": key_file(setting, "application")}],
        **tables,
    }
    if "arbiter" in tables:
        document["link"] = {"fallback": network.link_fallback}
        document["steering"] = _steering(setting)
        if network.spares:
            document["spares"] = {"link_interface": "link0", "management_interface": "mgmt0", "name": machine}
    if network.routed:
        document["bgp"] = {"local_as": routing.PAIR_AS, "router_as": routing.ROUTER_AS}
        document["bgp"]["bird_socket"] = routing.control_socket(setting, machine)
    if not setting.sandbox.privileged:
        document |= {"kernel": {"fence": False}, "realtime_priority": 0}
        setting.note("Without root there is no eBPF and no real-time priority, so the gateway ran without both.")
    for dotted, value in setting.overrides:
        *parents, name = dotted.split(".")
        _table(document, parents)[name] = value
    path = setting.path(f"{machine}{suffix}.toml")
    path.write_text(toml_text(document))
    return path


def _steering(setting):
    network = setting.workload.network
    if network.signaling == "one-each" and (network.adoption or network.shadowing):
        setting.note("The machines share no signaling network, so neither could take the other's address.")
        return {}
    if network.routed and network.shadowing:
        setting.note("A router sends each packet one way only, so the pair ran with adoption, not shadowing.")
        return {"adoption": True}
    return {"adoption": network.adoption or network.shadowing, "shadowing": network.shadowing}


def associations_of(setting):
    """The [[listener]] or [[dial]] tables that meet the workload's peers."""
    if setting.workload.application.backends:
        listener = {"port": addresses.SCTP_PORT, "transport": setting.workload.peers.transport, "pool": APPLICATION}
        return {"application": [], "listener": [listener], "pool": {APPLICATION: backends.pool_of(setting)}}
    common = {"transport": setting.workload.peers.transport, "application": APPLICATION}
    listener = {"listener": [{"port": addresses.SCTP_PORT, **common}]}
    if setting.workload.peers.initiator == "peer":
        return listener
    return (listener if setting.rogue else {}) | {
        "dial": [
            {"addresses": each.peer_addresses, "port": each.peer_port, "local_port": addresses.SCTP_PORT, **common}
            for each in peers.associations(setting)
        ]
    }


def node_on(setting, host, side):
    """That side's table, with the interfaces and routers that the host has."""
    networks = [each for each in setting.network.networks if side in each.service]
    node = {
        "service": list(map(setting.network.with_prefix, setting.network.addresses_of(side))),
        "interface": _one_or_all([host.port(each.ports).interface for each in networks]),
        "management": setting.management(side),
    }
    if setting.network.routed:
        node["router"] = [each.uplink(host.name).router for each in networks]
    return node | {"link": addresses.LINK[side]} if setting.subject == "pair" else node


def _table(document, names):
    for name in names:
        document = document.setdefault(name, {})
    return document


def toml_text(document):
    return "".join(f"{name} = {_toml(value)}\n" for name, value in document.items())


def _toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{name} = {_toml(each)}" for name, each in value.items()) + " }"
    if isinstance(value, (list, tuple)):
        return "[" + ", ".join(map(_toml, value)) + "]"
    return json.dumps(value, default=str)


def _one_or_all(values):
    """A build from before the second network, as `--bin` may name, takes no list."""
    return values[0] if len(values) == 1 else values
