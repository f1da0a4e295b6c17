"""What `make image` has made, under runc. It needs root and cgroups, so `make test` leaves it out.

HITLESS_BIN=$PWD/build/bin python3 -m pytest tests/operations/containers.py

FOREIGN_ROOT may name another distribution's root folder. Otherwise the program's image has only this one's libc.
"""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from far_peer import FarPeer, add_router
from rig import BIN, await_protection, eventually

IMAGE = Path(BIN).parent / "image"
ECHO = """
#include <netinet/in.h>
int main() {
  struct sockaddr_in address = {AF_INET, htons(2905)};
  int door = socket(AF_INET, SOCK_STREAM, IPPROTO_SCTP);
  if (bind(door, (struct sockaddr*)&address, sizeof address) || listen(door, 1)) return 1;
  char message[2000];
  for (int link = accept(door, 0, 0), size; (size = recv(link, message, sizeof message, 0)) > 0;)
    send(link, message, size, 0);
}
"""


@pytest.fixture
def run(folder):
    """Starts a container on a host's network, with a read-only root, and returns the command that controls it."""
    runc, names = ["runc", "--root", folder / "runc"], []

    def start(name, host, root, words, mounts, capabilities=(), user=0):
        bundle = folder / name
        bundle.mkdir()
        subprocess.run(["runc", "spec"], cwd=bundle, check=True)
        spec = json.loads((bundle / "config.json").read_text())
        granted = dict.fromkeys(("bounding", "effective", "permitted"), [f"CAP_{each}" for each in capabilities])
        spec["process"] |= dict(args=words, terminal=False, capabilities=granted, user=dict(uid=user, gid=user))
        spec["root"] = dict(path=str(root), readonly=True)
        spec["mounts"] += [dict(destination=at, source=str(source), options=["bind"]) for at, source in mounts.items()]
        network = next(each for each in spec["linux"]["namespaces"] if each["type"] == "network")
        network["path"] = f"/proc/{host.pid}/ns/net"
        (bundle / "config.json").write_text(json.dumps(spec))
        names.append(f"{folder.name}-{name}")
        return host.start(*runc, "run", "--bundle", bundle, names[-1]), runc, names[-1]

    yield start
    for name in names:
        subprocess.run([*runc, "delete", "--force", name])


def root_with_echo(root):
    if foreign := os.environ.get("FOREIGN_ROOT"):
        shutil.copytree(foreign, root, symlinks=True)
    else:
        root.mkdir()
        libraries = f"ldd {IMAGE}/hitless-exec/lib/libhitless-preload.so | grep -o '/[^ ]*'"
        subprocess.run(f"{libraries} | xargs cp --parents -Lt {root}", shell=True, check=True)
    subprocess.run(["cc", "-xc", "-o", root / "echo", "-"], input=ECHO, text=True, check=True)
    shutil.copytree(IMAGE / "hitless-exec", root / "opt/hitless-exec")
    return root


@pytest.mark.parametrize("capabilities", ["NET_ADMIN NET_RAW BPF SYS_NICE IPC_LOCK", "NET_ADMIN NET_RAW BPF"])
def test_peer_loses_nothing_when_the_primarys_container_is_killed(make_site, run, capabilities):
    site = make_site(steering="adoption")
    router = add_router(site)
    site.start_arbiter()
    shutil.unpack_archive(IMAGE / "hitless.tar", site.folder / "layout")
    site.office.shell("umoci unpack --image layout:hitless unpacked")
    words = json.loads((site.folder / "unpacked/config.json").read_text())["process"]["args"]
    containers = {}
    for name, gateway in ("a", site.a), ("b", site.b):
        mounts = {"/etc/hitless": gateway.config.parent}
        containers[gateway] = run(
            name, gateway.host, site.folder / "unpacked/rootfs", words, mounts, capabilities.split()
        )
    await_protection(site.a, site.b)
    key = Path(shutil.copy(site.folder / "site/application/echo.key", site.folder))
    os.chown(key, 1000, 1000)
    words = "/opt/hitless-exec/bin/hitless-exec -a echo -g 203.0.113.1,203.0.113.2 --key-file /key -- /echo".split()
    run("program", site.office, root_with_echo(site.folder / "root"), words, {"/key": key}, user=1000)
    peer = FarPeer(site, router, "usrsctp", "--udp-port", 9899)
    peer.await_echoes(5)

    primary, survivor = sorted(containers, key=lambda each: each.get("/primary")[0])
    _, runc, name = containers[primary]
    subprocess.run([*runc, "kill", name, "KILL"], check=True)
    eventually(lambda: survivor.get("/primary")[0] == 200)
    peer.expect_every_echo()
    process, runc, name = containers[survivor]
    assert (
        "primary" in subprocess.run([*runc, "exec", name, "hitless", "status"], capture_output=True, text=True).stdout
    )
    subprocess.run([*runc, "kill", name, "TERM"], check=True)
    assert process.wait(30) == 0
