"""A second pair, named "far", on the peers' side of the site. It has the settings that `hitless init` writes."""
import json
import pathlib

import rig


def start(site, steering="adoption", edit=lambda text: text):
    """Starts it as the processes y, z and far-arbiter, and returns its applications' sockets."""
    hitless, transport = site.hitless("a"), site.s.transport
    rig.sh(
        f"""{hitless} init far --out far --service 10.1.5.1/16,10.1.5.2/16 --interface peers0 --application check \
          --arbiter 10.3.0.9:7513 --link 10.5.0.1,10.5.0.2 --management 10.3.0.21,10.3.0.22 --transport {transport} \
          --steering {steering}
        ip link add sw-far-link type bridge; ip link set sw-far-link up
        mkdir far-state; mount -t tmpfs -o size=2g tmpfs far-state; mkdir far-state/arbiter"""
    )
    for number, (host, node) in enumerate(zip("yz", "ab"), 1):
        script = f"ip netns add prm-{host}; ip -n prm-{host} link set lo up\n"
        for net, switch in ("peers", "far"), ("link", "far-link"), ("mgmt", "mgmt"):
            script += f"""ip link add {host}-{net} type veth peer name {net}0 netns prm-{host}
                ip link set {host}-{net} master sw-{switch} up; ip -n prm-{host} link set {net}0 up\n"""
        rig.sh(
            f"""{script}ip -n prm-{host} address add 10.5.0.{number}/24 dev link0
            ip -n prm-{host} address add 10.3.0.2{number}/24 dev mgmt0
            ip netns exec prm-{host} ethtool -K peers0 tso off gso off tx-udp-segmentation off"""
        )
        path = pathlib.Path(f"far/{node}/hitless.toml")
        folders = f'state_dir = "{site.dir}/far-state/{host}"\nrun_dir = "{site.run_dir(host)}"\n'
        permit = f'[[permit]]\napplication = "check"\ntransport = "{transport}"\n'
        path.write_text(f"{folders}{edit(path.read_text())}\n{permit}\n")
    words = "arbiter --listen 10.3.0.9:7513 --data far-state/arbiter --key-dir far/arbiter".split()
    site.spawn("far-arbiter", "arbiter", hitless, *words)
    for host, node in zip("yz", "ab"):
        site.spawn(host, host, hitless, "run", "--config", f"{site.dir}/far/{node}/hitless.toml")
    assert site.wait(lambda: all(rig.is_redundant(status(host)) for host in "yz"), 30)
    return [f"{site.run_dir(host)}/application.sock" for host in "yz"]


def status(host):
    try:
        connection = rig.UnixConnection(f"run/{host}/admin.sock")
        connection.request("GET", "/status", headers={"Connection": "close"})
        return json.load(connection.getresponse())
    except (OSError, ValueError):
        return {}
