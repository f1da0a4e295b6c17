"""The fence loads with what the unit grants. Without CAP_PERFMON the verifier is strict, each version in its way."""

import os
import re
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
