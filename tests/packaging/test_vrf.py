"""A peers' interface in a VRF. The build's own kernel may have none, so this runs on Debian's."""

import os
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]

CONFIG = """
pair = "vrf"
node = "a"
key_file = "pair.key"
state_dir = "state"
run_dir = "/run/hitless"
wal.always = false
nodes.a = { service = "192.0.2.1/24", interface = "peers0", management = "127.0.0.1" }
application = [{ name = "echo", key_file = "echo.key" }]
listener = [{ port = 2905, transport = "ip", application = "echo" }]
"""

SCRIPT = """
busybox mount -t tmpfs none /run
for module in drivers/net/vrf drivers/net/veth net/netfilter/nfnetlink net/sched/sch_ingress net/sched/cls_bpf; do
  busybox insmod /usr/lib/uml/modules/$(uname -r)/kernel/$module.ko
done
ip link add signaling up type vrf table 10
ip netns add far
ip link add peers0 master signaling up type veth peer name wire netns far
ip -n far address add 192.0.2.50/24 dev wire
ip -n far link set wire up
cp hitless.toml *.key /run
LD_PRELOAD=$PWD/no_rules.so {bin}/hitless run /run/hitless.toml &
ip netns exec far /usr/bin/python3 -c '
import socket
peer = socket.socket(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_SCTP)
peer.settimeout(40)
peer.connect(("192.0.2.1", 2905))
print("connected")'
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="the guest needs root")
def test_a_peer_is_served_in_a_vrf_that_the_main_table_has_no_route_to(tmp_path):
    (tmp_path / "hitless.toml").write_text(CONFIG)
    for name, heading in ("pair.key", ""), ("echo.key", "pair vrf\n"):
        (tmp_path / name).touch(0o600)
        (tmp_path / name).write_text(heading + os.urandom(32).hex())
    # The guest has no nftables of the family inet. The fence does their work.
    stub = "int nft_run_cmd_from_buffer() { return 0; }"
    subprocess.run(["cc", "-shared", "-xc", "-", "-o", tmp_path / "no_rules.so"], input=stub, text=True, check=True)
    guest = subprocess.run(
        [ROOT / "tools/guest.sh", "", "", "sh", "-ec", SCRIPT.format(bin=os.environ["HITLESS_BIN"])],
        cwd=tmp_path,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=120,
    )
    assert "connected" in guest.stdout.split(), guest.stdout + guest.stderr
