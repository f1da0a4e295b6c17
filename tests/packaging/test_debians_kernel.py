"""The fence loads with what the unit grants. Without CAP_PERFMON the verifier is strict, each version in its way."""

import os
import re
import shlex
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
LOAD_FENCE = Path(os.environ["HITLESS_BIN"]).parent / "test-bin" / "load-fence"

SCRIPT = """
for module in sch_ingress cls_bpf; do busybox insmod /usr/lib/uml/modules/$(uname -r)/kernel/net/sched/$module.ko; done
cd {program.parent}
setpriv --no-new-privs --bounding-set={granted} ./{program.name}
"""


pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the guest and the fence need root")


def granted():
    unit = (ROOT / "packaging/debian/hitless.service").read_text()
    capabilities = re.search("^AmbientCapabilities=(.*)", unit, re.M)[1].lower().replace("cap_", "+").split()
    return ",".join(["-all", *capabilities])


def test_the_fence_that_this_kernel_takes_from_root_loads_with_the_capabilities_of_the_unit():
    def load(*wrapper):
        return subprocess.run(["unshare", "--net", *wrapper, LOAD_FENCE], capture_output=True, text=True).stdout.strip()

    if load() != "attached":
        pytest.skip("this machine has no BPF")
    assert load("setpriv", "--no-new-privs", f"--bounding-set={granted()}") == "attached"


def test_the_fence_loads_on_debians_kernel_with_the_capabilities_of_the_unit():
    script = SCRIPT.format(program=LOAD_FENCE, granted=granted())
    guest = subprocess.run(
        [ROOT / "tools/guest.sh", "", "", "sh", "-ec", script],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=120,
    )
    assert guest.stdout.split() == ["attached"], guest.stdout + guest.stderr


# Says how the kernel's own SCTP answers an INIT to each of two addresses.
DIALLER = """
import socket
for address in "127.0.0.8", "127.0.0.9":
    dialler = socket.socket(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_SCTP)
    dialler.bind(("127.0.0.1", 0))
    dialler.settimeout(1)
    try:
        dialler.connect((address, 2905))
    except OSError as error:
        print(type(error).__name__)
"""


def test_the_fence_alone_keeps_in_the_aborts_of_the_kernels_sctp() -> None:
    script = SCRIPT.format(program=LOAD_FENCE, granted=granted()).rstrip() + " 127.0.0.9\n"
    script += f"/usr/bin/python3 -c {shlex.quote(DIALLER)}"
    guest = subprocess.run(
        [ROOT / "tools/guest.sh", "", "", "sh", "-ec", script],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=120,
    )
    assert guest.stdout.split() == ["attached", "ConnectionRefusedError", "TimeoutError"], guest.stdout + guest.stderr
